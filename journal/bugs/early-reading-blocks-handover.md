# One early reading holds up a handover

- **Found by** a model that tested the core.
- **Shows as** 54 s in which senders hear 503, after a reading that was 55 s ahead. Nothing is lost.
- **Cause.** A lease leaves only when its rows have gone, and a row goes when its round has ended.
- **Tried and undone.** Sending early rows at once. That [lost readings](hastened-rows-close-rounds.md), which is worse.
- **To try.** Let the ledger keep the rounds before a hastened row open for whichever source comes next.
- **Test.** `test_an_early_reading_holds_up_no_handover`, which is expected to fail.
