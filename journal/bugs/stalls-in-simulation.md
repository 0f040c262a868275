# Stalls and stopped hosts in the gateway simulator

[Of 100,000 seeds](gateway-seeds-that-fail.md), 43 made no progress or stopped a host, and none had been traced. Seeds 100000 to 356791 were run, each on the build of its moment,
so a cause stopped showing once it was mended. Every stall and stop was traced, or passed after the mending of one that was. A seed tells its story only on the commit before its fix.

## Faults of the product

| seeds | cause | rule now |
| --- | --- | --- |
| 28660, 101315, 101957, 108247, 108604 | After an edit only the segment names a lost gateway or binding sender. If another gateway served there, `grove retire` refused for ever, and `--force` hit both. 28660 had been blamed on the simulated operator. | A gateway in reach is no objection if its segment has a silent holder. Only that one is retired. |
| 237205, 240622 | A restored roster named two hosts that had put their copies aside. One was sent back, the other struck off, and an empty copy led. | No host is sent to a journal whose roster names it. |
| 127450 | A successor took the journal's campus, which was cut for other segments. The collector's had the same version, so it never learned of a new segment. | It always asks, and at an equal version the collector's campus wins. |
| 148099 | The first roster after a restore leaves a primary in office but not current. With its partner lost, it waited without saying so. | It counts as a member that waits. |
| 241942 | A spare left after 2 s without an answer, though it had been made a member. | It waits for the keeper, up to a minute. |
| 310051 | A member reports one doubt at its start. The retirement of another gateway took it for a survivor, and gave up the serving primary's copy. This can lose readings. | No copy is given up while the journal is heard in any segment. |

For the spare, a wait without limit was weighed. A host whose keys an edit has taken would then never exit.
A library's binding sender sends no signs of life, so it counts as silent beside a gateway, as it does alone.

## Faults of the simulated world

| seeds | cause | mended by |
| --- | --- | --- |
| 17520, 17598, 106773, 108549, 111459 | A lost gateway's last report earned an offer after the operator had found nothing to retire. | The operator goes on watching the journals that it has wiped. |
| 177742, 180414, 189691 | It awaited two copies of a gateway that had no sensor. | Not awaiting that. |
| 115167, 169711, 175772, 285406 | An old disk and a restore together showed a host as the only member, which nothing can tell from the truth. | No such restore. A first try looked only at the old disk's roster, and missed 285406. |
| 152961, 193858 | It took an edit for followed while a seat of the old id was open. | Waiting for that. A first try missed offers. |
| 139721 | The only device sent nothing in the seconds after a takeover. | All devices report in every round of those 10 s. |
| 347646 | The last fault was skipped, and a takeover awaited all the same. | Striking only once the earlier loss is mended. |
| 147984 | A spare's copy kept the operator from retiring a journal that all members had left. | Such a copy does not count. |
| 187608 | A gateway with no seat in the backup stayed away beyond the roll call. | Its successes stop binding then, and not only at its retirement. |
| 267670 | Two hosts drew the same name. | Drawing again. |

## Still open

- 152651: a host restarted with its clock an hour ahead, served before it had heard the collector, and put untimed readings into that hour. An edit of their sensor then waited for those rounds.
  The manual says that such readings go by the wrong clock, and the simulator now leaves the case out. The partner's clock could have shown it.
- A spare whose uplink is out for over a minute can still leave as a member.

## The three weakened checks

| check | now |
| --- | --- |
| An early value's hold may end. | Only at a change of gateway, and no longer at a birth or an edit of the metric. |
| A gateway needs a person after a lost machine. | Only if the survivor restarted, or the collector was restored, while its roster still named that machine, and only while a member waits. |
| A member waits for a former host after a restore. | Only if no member is current and that host is gone for good. One that runs in another journal is no excuse. |

Without the third excuse, 16 of 41,000 seeds stall. In those that were read, the members had restarted across a restore and a listed host was gone. They are right to wait:
one of their disks may be old, and the absent host may have gone on alone under a roster that the restored keeper has forgotten.
