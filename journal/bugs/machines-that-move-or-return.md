# The tools lost track of machines that moved or returned

**Found by** a model that tested the operator's tools. The last three rows were its leads.

| how it showed | cause | fix |
| --- | --- | --- |
| After a change of address, no bundle ended a machine's units. | The old address's record kept them. | A bundle strikes its units from the other records. |
| A machine refused its newest bundle as old. | Only its deleted bundle knew how far rotations had lifted the version. | The directory keeps the highest version. |
| A lone replica kept its key when it moved. | `apply` looked only for `collector-1`. | It takes the collector's own name too. |
| New machines for most replicas could begin an empty collector. | Their bundles had the founder's mark. | A replica that moves loses it. |
| `grove restore --dir site` reported success, and restored no real replica. | `site` has a folder for each. | `restore`, `override` and `bootstrap` refuse a replica that has not run there. |
| Two installs on one machine could interleave. | No lock. | They take turns. This has no test. |

**Cost.** None. **Test.** `test_moved_machines.py`
