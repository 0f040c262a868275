# A backup of 0.7.0 loses a retired gateway's readings

- **Found by** a model, as a tester.
- **Showed as** acknowledged readings from after an upgrade that did not count again. Their gateway was retired and returned, and then a backup of 0.7.0 was restored.
  In the tester's run, with two hosts and several edits, most were not listed either. In the smallest case the reading goes to `undelivered.csv`.
- **Cause,** by a reading of the code. A retired journal delivers again under its remnants, and `SeatBook::revive` reopens no converted lease. Why the list can lack them is not traced.
- **Open.** No fix was tried. A remnant would need its seats from the old log's lease, and the comparison of old repeats, which only a journal that is not retired goes through.
- **Test.** `test_a_retired_gateway_sends_again_after_a_backup_of_0_7_0_is_restored` is expected to fail.
