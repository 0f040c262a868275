# A change of hands that a restore had undone came back late

- **Found by** a model, as a tester.
- **How it showed.** The new tenant's rounds went to the former one, if a sender ran on through the restore or `grove apply` came after 30 s.
- **Cause.** An edit of ids begins after every round that any series has had complete, and each later edit after that. Nothing kept rounds open for an edit of senders' sensors.
- **Fix.** A leader whose bundle has other ids and other tags than the restored log makes rounds wait for `grove apply`, as it does for new relays. The directory keeps an edit's first date.
- **What failed.** Waiting for every undone edit of ids, which the replaced log could tell too. That stops finality after an added sensor, where nobody can be harmed, and the documented steps let rounds go on there.
- **Left.** The replaced log says nothing of tags, so a replica with an old bundle does not wait.
- **Test.** `test_a_sender_that_runs_on_takes_no_edits_date`.
