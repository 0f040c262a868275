# `count` passed `expected` after an edit

**Found by** a model that tested the gateway.

**How it showed.** A sensor was moved to another floor while its gateway was cut off. 24 final rows of the old floor had a count
of 2 with 1 expected, and the new floor named the sensor as missing. Any plain edit gave a few such rounds.

**Cause.** `expected` changed at the edit, but the old id counts until its lease ends.

**Fix.** The ledger records the rounds in which an id stands in for the one in service (`StandIns`): from the edit to the end of
its binding lease, those with its readings ahead of the clock, and those that the new id supplements. Results expect a sensor
under that id, and name it as missing only if none of its ids may have counted. A gateway sends a renumbered sensor's late
readings for the rounds before its lease as supplements, since a wave does not say whose readings it has.

**Not done.** One round for each sensor at which it changes ids. The new id fills open cells among those of the old one.

**Cost.** Checkpoint format 5 keeps a few bytes for each id that an edit retires under a gateway. `expected` of a provisional row
can change until the source has followed. Rounds from before the upgrade stay as they were.

**Test.** `test_count_stays_within_expected_while_a_gateway_misses_an_edit`, and `test_every_edit.py` for every kind of edit and
source.
