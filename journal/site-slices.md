# A gateway knows only its site

**Problem.** A gateway's bundle had the whole numbered campus and the token that reads everything. Whoever opened one building's
machine had every building's names and results. It also made the bundles grow with the square of the campus: 1,991 MB for 500 buildings and
100,000 sensors. On a campus of a million, a gateway of 377 sensors took 163 MB.

## The slice

Spools, bequests and the wire all use the campus's ids, and a hundred files index its tables by them. Only the last option was built.

| option | against it |
| --- | --- |
| Blank the other sites' entries | A `Sensor` takes 80 bytes, so 80 MB remain, and the gateway has another 60 bytes for each id. |
| A small campus with ids of its own | Every record of the spool and every message would need translating, and an edit would shift the local ids. |
| A type of its own for slices | A second version of all that sources share with the collector, such as digests and former ids. |
| Sparse tables in `Campus` itself | A branch at each look-up, and a search among runs of ids in a slice. Neither cost was measured. |

The second option survives as the stored form, so the slice needs no codec of its own. Every gateway cuts its slice itself, even in a lab that has
the whole campus. So the existing tests and the simulator all run on slices.

The gateway used more of other sites than expected:

| it needs | the slice has |
| --- | --- |
| a moved sensor's former ids | those ids, in a segment without a name |
| whether that segment had sensors when a broker's session last caught up | the segment's first sensor, without a name |
| the thinnest link to the collector, to size a bequest | one link from each relay, at that rate |
| whether a successor is named | the gateways that share its segments |
| all that a predecessor's client id such as `grove-f*` names | nothing. Two successors would each have taken the id, so they now check the segments that were served under it. |

A new bundle overwrites the campus while the spool may still have a segment that the slice lacks. So the spool's folder keeps the slice in use, which
supplies such a segment. A first version kept that segment's gateways too, and a moved spool then waited for ever for itself as its successor.

## The credential

| option | against it |
| --- | --- |
| A random token for each gateway | The replicas need the list, so each new gateway would change their bundles. |
| The segments' keys, in TLS | One connection for each segment, and no news of a segment whose key has yet to come. |
| A token that names the gateway | One that an edit has removed must still follow the campus until it has handed over. |
| A signed list of segments and key generations | Chosen. A machine goes on reading a segment that it has lost, until that key is replaced. |

It is signed with the admin token and not the read token, so that readers cannot make one, and replacing the read token changes no gateway's bundle.
The gateway also read the whole status twice a second while cut off. `/v1/leases` replaces that.

## Administration

Single runs of `bench/admin/portfolio.py`, on 32 cores that other work kept at a load of 30 to 120. Each sensor has its own row and name.

| | 500 gateways, 0.7.0 | now | 5,000 gateways and 1,000,000 sensors, now |
| --- | --- | --- | --- |
| import | 2.6 s, 158 MB | 1.9 s, 139 MB | 20 to 31 s, 1.2 GB (0.7.0: 25 s, 1.5 GB) |
| import over the earlier file | | 4.4 s, 145 MB | 36 to 39 s, 1.4 GB |
| init | 39 s, 1,565 MB | 1.8 s, 165 MB | 17 to 24 s, 1.5 GB |
| bundles | 1,991 MB | 22 MB | 227 MB, of which the replicas' copies of the campus are about half |
| apply with a building more | | 1.4 s, 7 bundles | 12.5 s, 2.3 GB, 7 bundles |
| a gateway of 400 sensors | | 22.0 MB resident | 22.0 MB resident |

- Init uses 56 to 104 s of processor on 8 threads, so it needs several cores to stay under a minute.
- Of the gateway's 22 MB, 3 are its own. The rest are shared pages of the program (6.3), OpenSSL (4.7) and other libraries. The target of 15 MB
  resident needs a smaller program, and no smaller slice.
- **Apply misses its 5 s.** It takes 7.4 s even where the file has a `count` for each floor and metric. It still parses the whole file, sends the whole
  campus through the log, and reads every folder and bundle to find the changed ones. It needs edits that are logged as differences.
- The search for a newcomer's departed namesake built sets of all names: 7 s of the 20 that an edit with one new sensor took under strace lay
  between the fetch and the commit. It now looks only at retired ids.
- Coding such a campus can block the leader past the election timeout. The old leader then waited 10 s for a commit that could not come, which used
  up the client's patience, in two runs of two. It now answers as soon as it has lost the lead. The one run since kept its leader.
- Install already ran 32 at once, but waited for the oldest before it began another, so one machine that was away stopped all for 15 s. It now takes
  43 s for 1,744 machines, against a stand-in for ssh that takes 1 s, or 15 s for those that are away.

**Removed entries** no longer count against the limits, but keep their ids. There are 2^22 of each kind, since the spool packs a sensor's id and a
round into 32 bits. That is ample for relays and metrics, but only 5% more for sensors.
