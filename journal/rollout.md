# Rolling out to real machines

**Problem.** Tried as an integrator would, 500 relays took about 4,700 manual steps: an address typed for each, a folder
copied, its owner set and a unit enabled, and five files for each gateway. A new import lost the addresses. A lost key meant a
new name, and tokens could not be replaced at all.

**What a bundle is.** These were weighed on paper, and only the last was built.

| option | against it |
| --- | --- |
| a .deb for each machine | Keys would pass through package caches, and removing a unit would need a script in each. |
| a tar file with a shell script | The script would be as old as the bundle, not as the programs, and its logic would be hard to test. |
| one JSON file, and `grove install` | The package must be there first. That is one more task in a playbook. |

`grove install` reloads every unit that runs, whether or not a file changed. A reload costs nothing, and a comparison would miss
what an interrupted run had written. It deletes nothing, since a gateway needs the keys of a segment that it has lost until its
spool is delivered.

**Keys.** A revocation list would be one more file that every node must have. Each node's settings already name its peers, so they
also name the lowest generation of key to accept, and replacing one relay's key changed 8 of 504 bundles. Generations are in the
campus, so any copy of the directory learns them from the collector. Tokens are not: a replica's token file has a line for each that
works. The operator's commands use the oldest token until `grove revoke`, as it is the only one that every replica is sure to know.

**A new import** merges the two files as JSON trees, so that fields which the import has never heard of survive. What decides is
whether a list has a column for the field, not whether a cell is empty; otherwise no value could ever be removed. Comments are
lost, because the parser drops them.

**Which bundles an edit needs.** Moving one sensor listed eight: three replicas and a gateway for their copies of the campus, which they
get from the collector anyway, and four relays for a count of sensors that only sizes limits. The copies are now refreshed without being
listed, and a count stays until it is off by an eighth and four. Rounding counts up would have listed the relays at each boundary.

**A new segment's key** could have come through the API, but then the replicas would hold every source's key, and the segment's relays
need a new bundle anyway. So `grove install --dir` delivers all that are due over ssh.

**A site's certificate** is chosen by the name that the client asks for. Grove's clients must go on seeing the replica's own, since
they check its role before they send a token.

**Releases** ride on the survey. It carries the leader's, and only a relay with another one answers with its own.

**The count.** Eight steps, in docs/operations.md, of which one is a playbook or a command for each machine. For kestrel, on a
machine that was busy with other work, with its 504 addresses spread over 8 throwaway machines that each ran systemd:

| step | time |
| --- | --- |
| `grove import` of the three lists | 0.05 and 0.18 s |
| `grove init`: 504 bundles, of 3.4 kB for a relay and 1.2 MB for the gateway of all 473 segments | 3.0 and 7.1 s |
| `grove install`, 63 in turn on each machine. Of each second, 0.7 s is the wait to see whether a unit fails. | 63 and 67 s |

No relay was then listed as failed, and a reading of each of the 24,000 sensors, posted to the gateway, became final.

**What failed.** Ansible turned the bundle's text into a Python dictionary on its way to standard input. `grove backup` sent a
token file of two lines as one token. The first run of the 500 posted its readings before the gateway, installed last, was listening.

**A real ssh server in the test.** The first test had a script in place of ssh, so no login, host key, sftp or sudo was ever used.
Installing `openssh-server` would open port 22 on a developer's machine, and masking its unit would surprise whoever wants it later.
So the package is only unpacked, and each throwaway machine runs it on its own loopback address. The playbook and
`grove install --dir` passed unchanged, as a user with sudo.

**The dashboard's buildings.** The filter read the series' labels, so it was empty on five of the seven sample campuses, whose
series are not by building. Weighed on paper:

| option | against it |
| --- | --- |
| always divide the series by building | Sixty times the records on the thinnest links. |
| a metric for every relay and link, joined with their buildings in the query | 1,550 more series from each replica on kestrel, nearly all saying "up". |
| counts for each building | A link between two chosen buildings would count twice. |
| a series for each relay or link in trouble, and a few for each building (built) | 728 more on kestrel, of which 473 name the segments. |

Sums cannot be taken apart, so there the means come from the sensors' samples, in a panel that says so. The exact panels stay
empty rather than show the campus's mean as a building's. Heads have no sensors and so no tags; they take their neighbours'
buildings. No Grafana was to be had, so the test expands the variables as Grafana documents, and asks a real Prometheus.
