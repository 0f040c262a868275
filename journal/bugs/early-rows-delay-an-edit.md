# An added sensor started in the future

- **Found by** the gateway simulator, and then by a model that mixed early held values with edits on real processes.
- **Showed as** a new sensor whose timely readings were refused as `late` for up to a minute. If it was held, they got 204 and never counted. It took one
  reading ahead of the clock and an earlier edit. After a held reading from a wrong clock it lasted for the whole `hold_s`.
- **Cause.** A lease that leaves sends its early rows at once, and drew repeats up to them. That took the ledger's present ahead, and an edit took effect there.
- **Fix.** An edit takes effect by the clock, unless some sensor has closed later rounds, whose rows may have been published as complete. A lease with an heir
  leaves the repeats of future rounds to it, so senders do not wait for those either.
- **Senders** that are no gateways had [a later fix](one-early-row-moves-the-present.md).
- **Test.** `test_a_sensor_counts_from_its_edit_after_early_rows`, `test_a_value_from_a_wrong_clock_draws_no_repeats_at_an_edit`. The simulators' auditor
  had demanded the old rule. It now demands the new one, and that no edit takes effect in rounds that have been complete.
