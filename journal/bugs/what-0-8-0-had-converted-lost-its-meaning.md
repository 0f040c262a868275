# What 0.8.0 had converted lost its meaning

**Found by** a model, by reading.

**How it showed.** In no release: unreleased fixes could not read a journal's older notes, and would have sent a cut-off site's repeats twice.

**Cause.** They changed what the converter writes, though 0.8.0 had already written the former kind.

**Fix.** The gateway reads every layout of notes, and 0.8.0's marks of heirs and amendments. A log of format 8 gets a record of each lease that has no seats yet.

**Cost.** Some reading of old layouts stays in the gateway.

**Test.** `test_upgrade_with_blocks.py`: `test_a_site_that_0_8_0_had_just_converted`. `OldNotes` in `tests/gateway`
