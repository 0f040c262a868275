# Edits came back after a bootstrap with the old log's round numbers

- **Found by** a model, as a tester.
- **Showed as** a new tenant's readings in the former one's series, and an added sensor's refused, for as long as the old log had run.
- **Cause.** Replicas with older bundles began the log at an earlier version. `grove apply` took that for a restore, and sent each edit's recorded round. With no `origin`, the rounds had been numbered anew.
- **Fix.** A log that has never been restored or overridden is younger than any edit that comes back. Without an `origin`, such an edit begins as early as it can, and the directory records that round.
- **Test.** `test_an_edit_from_before_a_bootstrap_keeps_no_round_number`, which failed before.
