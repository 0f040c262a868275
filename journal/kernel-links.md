# Kernel links: two namespaces, not one for each node

**The problem.** The kernel must limit 1,527 links and segments of the 500-relay campus in both directions, and
the campus must be up in 15 s. Three replicas share each link of the collector, and a segment's sources share
its one rate across home and failover relays.

**Tried**, with `bench/kernel_links/layouts.py` on kestrel, once, on a 32-core VM that was also compiling:

| layout | namespaces | time to make |
| --- | --- | --- |
| a namespace for each node and segment, configured on all cores | 974 | 12.6 s |
| one namespace for all sockets that dial and one for all that listen | 2 | 1.0 s |

The first spends most of the 15 s before any process starts, and that was without the failover paths or the
sharing, which would need bridges. In the second an address picks the wire and a port picks the node, so
sharing is free: all three replicas are behind the same address. What it gives up is that routing alone
confines a node to its links. Settings and certificates do that instead.

**Not tried:** one device with an `htb` class for each link. Every packet of the campus would take one lock.

**Is the limit true?** The worry was that offloading would let 64 KB packets pass as one. The bucket counts
each packet inside a large one and cuts up any that exceeds the burst, so offloading stays on. One TCP stream
(BBR) carried 95.6% of the rate at 1, 10, 100 and 1,000 Mbit/s, which is 1448/1514. At 0.1 Mbit/s it carried
92.4%, over only about 40 packets.

**Cuts** are routing rules on the receiving side, by device and port. Taking a device down or dropping on the
way out tells the sender, and the first cannot cut one replica off a shared link.

At first `ip` and `tc` made these changes. `tc` reads every device before it acts: one change of rate took
23 ms among 1,530 devices and 143 ms among 15,000, and a rule took 5 and 30 ms. Through netlink, a whole cut of a
core relay takes 1.7 ms on kestrel and 3.4 ms on kestrel-x10, and a rate 1.1 and 5.1 ms.

**Many hosts.** Classes on the host's own device would replace its queue, and would count packets at the host's
MTU. So the dialling host keeps the same veth pair and translates the connection onward. This needs forwarding,
which Grove asks the operator to turn on and does not change itself.
