# A retirement discarded a former member's copy

- **Found by** a model that tested gateways and deployments.
- **Showed as** 500 of 500 readings in no result and no file, though the surviving host had them all.
- **Cause.** A spare was sent to a new journal, and its copy went to `former-journal`, which nothing reads and the next change deleted.
- **Fix.** A host that leaves a retired journal first lists what its copy does not know to be saved. No former journal is deleted.
- **Cost.** The list may have readings that did count. Former journals take room until a person deletes them.
- **Test.** `KeepingTest.AHostListsWhatItHasBeforeItLeavesARetiredJournal`.
