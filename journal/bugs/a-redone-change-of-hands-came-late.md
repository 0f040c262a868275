# A change of hands that a restore had undone came back late

- **Found by** a model, as a tester.
- **How it showed.** The new tenant's rounds went to the former one, if a sender ran on through the restore or `grove apply` came after 30 s.
- **Cause.** An edit of ids begins after every round that any series has had complete, and each later edit after that. Nothing kept rounds open for an edit of senders' sensors.
- **Fix.** A leader whose bundle has other ids and other tags than the restored log makes rounds wait for `grove apply`, as it does for new relays. The directory keeps an edit's first date.
- **What failed.** Waiting for every undone edit of ids, which the replaced log could tell too. That stops finality after an added sensor, where nobody can be harmed, and the documented steps let rounds go on there.
- **Under an old bundle** nothing waited. `grove restore` now compares the replaced log's campus with the backup's. If that shows a change of hands which the bundle lacks, rounds wait for a person,
  as they do where there is no log. That alone failed: no row became complete, but the edit still began after the rounds that senders had passed. While a person is awaited, it now begins after those that were complete at the restore.
- **Test.** `test_a_sender_that_runs_on_takes_no_edits_date`, and `test_nor_does_it_under_an_old_bundle`, which failed before. That replaces a ledger's expected failure, which demanded another kind of wait.
