# Three ways in which a gateway refused true readings

A model that read the code named them, and another reproduced each on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A sync took 9 s after a restart, and the rest of the backlog was `refused:late`. | A stall showed only if the seal had moved and was not stored. While sealing waited, the wait ran out. | A write of over a second prolongs a wait that is running. One of 15 s, or half the lateness, begins one. | `Steward.SealingWaitsWhileAWriteIsStalledButNotWhileWritesFollowEachOther` |
| A backlog that came newest first was cut off after the first wait. | Only readings that gained on the clock prolonged the wait. | So do overdue ones that reach half a second further back. | `SealerTest.ABacklogThatComesNewestFirstIsAwaited` |
| Both clocks leapt back by 200 s, and true times were `refused:beyond_horizon`. | The horizon followed the leap at once. | It follows only once the leap has settled. | `SealerTest.TrueTimesAreTakenWhileBothClocksHaveLeaptBack` |

At first any write of a second began a wait. A model that tested this showed that one such write every 12 s then stopped finality.

**Cost.** A slow sync delays sealing by up to 15 s. After clocks that had been ahead are put right, readings with the wrong time are taken for up to 10 minutes more.
