# A retirement discarded a former member's copy

- **Found by** a model that tested gateways and deployments.
- **Showed as** 500 of 500 readings in no result and no file, though the surviving host had them all.
- **Cause.** A spare was no survivor. It was sent to a new journal, and its copy went to `former-journal`, which nothing reads and the next change deleted.
- **Fix.** A spare without a primary reports how far its copy reaches, and a retirement goes on from it unless the log has had more. A host that leaves a retired journal lists what its copy does not know to be saved, and what only the other host has listed. No former journal is deleted.
- **Cost.** The list of a copy that is behind may have readings that did count. Former journals take room until a person deletes them.
- **Test.** `test_last_copies.py`, `KeepingTest.AHostListsWhatItHasBeforeItLeavesARetiredJournal`.
