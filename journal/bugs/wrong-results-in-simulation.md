# Wrong results in the gateway simulator

Eleven of the seeds 100000 to 199999 gave a wrong row or lacked a repeat on 5091236a. They have eight causes, and seven are the product's.
Each seed passes on that commit with the fixes below. The contract was not changed.

| seeds | cause | rule now |
| --- | --- | --- |
| 112981, 138860, 186846 | A sensor had an early reading under its old id. A seat of its new id had that round as `taken`, and ended. The next offer forgot the round. | An ended seat passes on `taken`, like `ahead`. |
| 166805 | A sensor changed segments, and the log heard only of the new seat. A retirement ended the old one at its last empty row, so it took over the new one's rounds. | A seat that is open or retired ends where a later one begins. |
| 153192 | **A loss.** A host's disk and the collector both went back to before a second host had joined. Neither listed that host, so the first served alone after 0.4 s, and the second dropped its longer copy. | An only member that starts after a restore waits 6 s for hosts that nobody lists. |
| 157003, 158950 | A sensor's second lease was sealed before its first. An overdue value got success in the first, while the second had repeated an older value for good. | Such a value is kept, and gets no success. |
| 166283 | A request was parsed before an edit gave its sensor a hold, and taken after it. An older value of the same round then passed for the newer, and was held. | Each sensor has the time of its own newest plain reading. If that is unknown, the value is a duplicate. |
| 185854 | A request with a bad value waited 6 s for a seat. It then ended the values of later requests that had overtaken it. | Batches are numbered as they arrive. An end spares a newer value of a later batch. |
| 168907 | A primary started with its clock an hour behind and no uplink. A refused value ended the hold as of an hour ago, which took back every open repeat. | An arrival is no earlier than the journal's last service and the time since the start. |
| 167587 | The simulator's. A takeover ends a Sparkplug node's holds, as documented. The contract heard of that only at the next birth, which a lull delayed. | The node tells the contract when it is asked for a birth. |

## Found after those fixes

These are from the seeds 400000 to 499999, and from the first range on 120eeae5, where its stories differ.
Of those 100,000 new seeds, 4 breached the contract and 40 made no progress. The latter were not traced here.

| seeds | cause | rule now |
| --- | --- | --- |
| 168923 | **A loss.** An edit had taken a hold away. A reading for a sealed round among its repeats went into the timeline, since an earlier lease was still open, and got success. | A reading without a hold is refused if its own round is sealed. |
| 431447, 195489 | A host had given way to an elder journal, and joined it. When it took over, it still wanted no sensors for a moment, which ended all holds. | It looks anew each time it chooses its sensors. |
| 132333 | A death was read by a clock that was an hour behind, and admitted after the clock was put right. No lag showed, and every open repeat was taken back. | No value is taken over 60 s early, so an arrival that long before the newest value is not believed. |
| 156933 | Like 168907, but nothing had been sealed, so the journal showed no service. | The same. |
| 480897 | **A loss.** A primary's partner died just before a restore. The primary could not confirm its roster or report, and the roll call ended. | A primary that waits for its partner keeps the roll call open. |
| 408662 | The contract's. It knew that a split may end holds, but not those of a sensor that was added during the split and then changed gateways. | The doubt covers such a sensor. No promise keeps a hold across gateways. |
| 416451 | The simulator's. It took an edit for followed while an offer of the old id was open. | It waits for that offer. |

156933 still fails, 34 rounds later. A primary that starts with its clock an hour behind and no collector cannot date what it refuses.
It ends the hold at the earliest time that is possible, which leaves out repeats and invents none.

## Wrong guesses and other options

- 153192 looked like a repeat that a restore had left stale. A trace of the holds showed that the journal had lost nine seconds of records.
  The breach's name says little about its cause: three "surplus" seeds were a forgotten round, and one was a loss.
- Seed 23856 had been put down to a contract that asks too much. Its story reads like 157003, where the contract is right.
- For 166805, leaving out only the later seat's own rounds was not enough. The sensor went back to its old series after them.
- For 157003, a later lease could wait for the seals of its sensors' earlier ones. That would let the overdue value count in full.
  But one stalled segment would then hold up the rows of another, so it was not built.
- For 166283, one time for the whole gateway had to be capped at the present, or one fast clock would have barred all sensors. So it
  was also wrong for early readings, which a second test shows. A time for each sensor costs 8 bytes, and one store for each run of readings.
- For 185854, the times of arrival would do without a counter, until the clock is set back. A death would then spare the value before it.
- The first test for 153192 passed without the fix. It failed as it should after a second's pause before the restore, so a message with the newer roster had probably been on its way.
