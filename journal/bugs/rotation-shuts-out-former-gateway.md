# A restore waits for a former gateway that a rotation has shut out

**Found by** a model that tested restores.

**How it showed.** After a backup, a gateway was merged into another, and all keys were rotated. After a restore the relays refused its old key, and rounds waited for it.
`grove retire` ended that, without its 24 acknowledged readings.

**Cause.** A machine gets no new key for a segment that it has lost, and this gateway has no other segment to deliver through.

**Open.** No fix was built. To give former machines the new key would defeat a rotation that is meant to shut one out. An operator must be able to readmit one, which takes a new command.

**Test.** `test_so_do_those_of_a_gateway_that_has_left_before_a_new_key` is expected to fail.
