# Starting a lab: replicas last, and addresses from the directory's path

**Order.** Replicas were started first. The leader then surveyed while relays were still being started, and
backed off between surveys: its log showed 21, 50, 74, 134, 265, 497 and 500 relays in seven epochs over 3.3 s.
With the replicas last, the second epoch has all 500, 0.3 s after the first. `grove up` on kestrel went from
6.5 s to 1.9 s. These are single runs on a busy 32-core VM, and the collector changed between them too.

| campus | paced | kernel links | `down` |
| --- | --- | --- | --- |
| kestrel, 500 relays | 1.1 to 1.9 s | 3.1 to 6.0 s | 0.2 s |
| kestrel-x10, 5,000 relays | 24.5 s | 76 s | 1.2 s |

The load average was 40 to 48 from other work. Made alone, 15,000 veth pairs took 7 s and their addresses 4 to 6 s.

**Ports.** A range of ports for each lab would need 5,000 free ones below the ephemeral range, and a stopped
lab's range could be taken. So each node gets its own loopback address, from a hash of the directory's path,
and they share one port. A lab needs four free ports, whatever its size. Only this was built.

**Placement** cannot rely on a tag named "building". It takes the tag with the highest modularity on the links.
Keeping every building whole would leave over a third of 100 hosts idle on a campus of 60 buildings, so the heaviest are
split until each host has work. On 20 hosts kestrel-thin got 19 to 36 relays a host.
