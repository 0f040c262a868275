# Holds and open rounds were lost between two leases

- **Found by** a model that tested the core, as four faults: a move to another gateway, a handover that splits or merges `--sensors`, an edit
  in a handover, and an edit of a segment that was behind the campus's present.
- **Showed as** holds that ended with no verdict, and timely readings refused as late.
- **Cause.** Only one bequest reached only one successor. For new ids the gateway kept notes in memory, and guessed from round numbers whether
  the id had had a lease since. A quiet gateway's seal does not trail, so its heir's seal leapt to the edit.
- **Fix.** The ledger keeps an ended lease's note, and gives it to the next lease of each sensor whose last lease that was. The guess is gone.
- **Later.** The second taker of a split [gets the open rounds too](merged-lease-takes-one-seal.md).
- **Cost.** A grant carries a note for each lease that it draws sensors from, up to 32 MB. A note with a removed sensor stays for a day.
- **Tests.** `test_holds_through_moves.py`. All failed before.
