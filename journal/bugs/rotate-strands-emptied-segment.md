# A rotation stranded the spool of an emptied segment

**Found by** a model that tested the operator's tools.

**How it showed.** 17 of 52 acknowledged readings were never delivered, and finality stopped.

**Cause.** A gateway's bundle had only the keys of segments with sensors.

**Fix.** A bundle keeps a segment that was emptied until the campus removes it.

**Again.** The same befell a segment that had moved to another gateway. Its former machine gets no new key, since shutting that machine out may be the
rotation's purpose. The collector does not know whose lease it holds, so `grove apply` now notes the leases that stand when a machine loses a segment.
`grove rotate` refuses that segment's key while one of them stands. If the sensors change meanwhile, the machine may have taken a later lease, so any counts.
A model that tested this found two more ways to a later lease, which now count too: an earlier edit that the gateway had yet to follow, and a standby that also lost the segment.

**Cost.** An urgent rotation, or one where the lease is in doubt, needs `--force` once.

**Left.** A rotation whose bundle is not installed before the move, and a move that an earlier release applied. Copy the segment's folder to the former machine.

**Tests.** `test_a_gateway_gets_the_new_key_of_a_segment_that_was_emptied`, and `test_rotation_after_moves.py`, which failed before.
`test_known_issues_spools.py` shows the rotation that is not installed, and is expected to fail.
