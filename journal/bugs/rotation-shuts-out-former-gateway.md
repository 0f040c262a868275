# A restore waits for a former gateway that a rotation has shut out

**Found by** a model that tested restores.

**How it showed.** After a backup, a gateway was merged into another, and all keys were rotated. After a restore the relays refused its old key, and rounds waited for it.
`grove retire` ended that, without its 24 acknowledged readings.

**Cause.** A machine gets no new key for a segment that it has lost, and this gateway has no other segment to deliver through.

**No fix can do without a person.** A machine that has handed over and is trusted, and one that has handed over and is then stolen, look the same: a former host, and a rotation.

| option | verdict |
| --- | --- |
| Give former machines the new key. | The rotation would shut nobody out. |
| Let an old key deliver leases of earlier histories. | A thief could forge every round since the backup. |
| Refuse a rotation until there is a newer backup. | Any earlier backup can still be restored, and a rotation may be urgent. |
| Wait, and let the operator readmit the machine. | Chosen. |

That takes no new command. A gateway that is listed in the campus again gets the new key with its bundle, sends its readings again, and can then be removed.
With the tester's script on real bundles every cell was right, whether or not the backup had that gateway. The loss came from the status, which named only `grove retire`.
It now names the key and this remedy, for each awaited segment whose key has ever been replaced.

**Test.** `test_rounds_wait_until_a_gateway_that_has_left_is_given_its_new_key` replaces an expected failure that demanded the readings with the old key.
