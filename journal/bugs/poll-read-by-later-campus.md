# A polled value was read by a later campus

**Found by** a model that tested the connectors.

**How it showed.** An edit changed a register and its unit together, and 68 °F counted as 68 °C.

**Cause.** The storing thread converted each value by the newest table.

**Fix.** A result carries the table that its poller had.

**Cost.** None.

**Test.** `test_polls_that_wait_out_an_edit_keep_their_unit`.
