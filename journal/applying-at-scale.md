# Adding a building to a million sensors

**Problem.** `grove apply` took 12.5 s against a target of 5, and a gateway of 400 sensors 22 MB against 15.

## Apply

Seconds of processor, from one profile before and one after, on 32 cores at a load of over 100. The file has 56 MB, with an entry for each sensor.

| part | before | after | change |
| --- | --- | --- | --- |
| parsing | 2.3 | 0.2, and 1.3 on 8 threads | A scan cuts the file into its segments. Any fault makes it parse the whole again, for the message. |
| checking and numbering | 2.0 | 0.65 | A sensor that is like the last of its metric takes that one's series. The index of names keeps some bits of each hash. |
| merging with the running campus | 1.1 | 0.7 | Only sensors that are out of their old order are indexed. |
| reading 17,000 bundles | 5.3 | 1.3 | simdjson. |
| comparing their campuses | 6.1 | 0.9 | Slices are compared as they are stored. |
| writing the replicas' bundles | 1.4 | 0.4 | Base64 no longer passes through the JSON writer. |
| all | 28.5 | 16 | 17.4 s became 9.5 and 12.0 s at that load, and 7.4 to 9.1 s at a load of 60. |

It still grows with the campus. Two options would end that, and neither was built:

- Skip the bundles that the edit does not touch. But comparing all is what mends a directory after an interrupted rotation, a lost key or an upgrade.
- Log edits as differences. The commit takes about 2 s, most of it to code and decode 31 MB on the replicas.

Renaming 2.2 million sensors at once spends 20 s of processor in merging. That was not looked into.

### On a quiet machine

The miss was the other work. `bench/admin/portfolio.py` on 32 idle cores of an AMD EPYC, three runs of each in turn:

| | apply | its processor time | init |
| --- | --- | --- | --- |
| as above | 4.2, 4.4, 4.4 s | 12.3, 12.7, 12.9 s | 14.5, 15.4, 15.4 s |
| all relays' settings from one scan of the campus | 4.3, 4.3, 4.3 s | 12.8, 12.2, 12.6 s | 14.9, 14.7, 15.5 s |

A scan for each relay was 9% of a profile under load, but removing it gained nothing that shows here. The change was dropped.
Apply still grows in step with the campus, so a sixth more sensors, or fewer cores, would miss the target.

## The gateway's memory

| build | resident after one write | of that, pages of programs and libraries |
| --- | --- | --- |
| inside `grove` | 22.5 MB | 19.6 |
| `grove-gateway`, linked with unused sections dropped | 16.7 MB | 14.3 |

After 14 minutes at a round a second it has 20.8 MB, probably mostly for the digests that prove retries. So the target is missed. OpenSSL takes 4.8 MB,
and linking it statically would cut gateways off from its security updates. Unmapping the pages that only the start uses would lower the figure and free nothing.

A run of 20 minutes, on a campus of that one building, began at 17.0 MB, and moved between 19.1 and 20.8 MB from the eighth minute on. Among a million sensors
it begins at 16.8 MB. So it is level, and does not depend on the campus. Its own data takes 2.4 to 6.2 MB, and code 14.6: the program 4.7, OpenSSL 4.8, and the C and C++ libraries 4.2.
