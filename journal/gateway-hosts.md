# A gateway's hosts: keys, the default second machine, and HTTP at either

The journal needs two machines that know each other. Three things had to be decided: how they prove themselves, which machine is the second when
nobody names one, and what a host does with a write while it is not the primary.

## Keys

| option | why it lost |
| --- | --- |
| A new kind of key for each host | A standby that is started by hand has none, and every deployment would need its authority's key to upgrade. |
| The segments' keys as they are (chosen) | |

Several hosts share a key, so a greeting names the journal and both hosts, and each end checks it against the collector's list. The price is that
one segment's key lets its holder join a gateway that has other segments too.

## The second machine

The first idea was to run the same command on a relay's machine. Going through the options showed that this fails for the manual's own example,
`--mqtt mqtt://localhost`. One restart of the first machine makes the second the primary, which it stays, and it can never reach the broker. Files
that options name are missing there, and a firewall or a second network card can do the same with no sign in the options.

| option | result |
| --- | --- |
| The same options on both, as equals | Intake can stop for good with both machines up. |
| Rewrite `localhost` to the first machine's address | Mosquitto listens only on loopback by default, and a certificate for `localhost` no longer fits. Files stay unsolved. |
| One copy whenever an option is tied to its machine | Safe, but any gateway with a password, a local broker or HTTP from the network would have one copy. That is nearly all. |
| A reserve, which gives way, and gets no inputs if they are tied (chosen) | Always two copies. It costs a line in the choice of the primary, and one more change of primary when the first machine returns. |

A reserve with no inputs treats them as a broker that is away, so it seals nothing by the clock until `outage_s` has passed.

The campus does not say what a site is. A building whose floors each have a gateway and share a backup relay has the same shape as shops that share a hub
in another city. A copy on that hub would put every acknowledgment behind the uplink, and give one machine every site's keys. So a machine that relays for
a gateway elsewhere is passed over, and such a building is told to name `hosts`. Subnets and the names of tags were considered as signs, and dropped: a VPN puts
all sites into one subnet.

The reserve is worked out from the campus whenever it is needed, and not stored. Otherwise the stored campus of 0.7.0 would differ from its own file, and
`grove init` would refuse it, even to move lost replicas.

A unit's port among hosts starts from a hash of the gateway's and the machine's names, and stays as the earlier bundle has it. Counting up from one port would give a renamed
gateway the port of its predecessor, which runs until the new one has taken over.

## HTTP at a host that follows

| option | why it lost |
| --- | --- |
| 307 to the primary | Many writers follow no redirect, and the primary may listen only on loopback. |
| An HTTP proxy to the primary's own port | The same, and the primary would watch the proxy's socket, which always reads the answer. A retried line without a timestamp would count twice. |
| Requests on the journal's connection | A body of 16 MiB would hold up the acknowledgments behind it. |
| A second connection to the same port (chosen) | |

The host with the writer's socket reports what became of each watched answer. If an equal line comes first, the primary asks that host to look at the socket,
and believes only a look that was taken after the line came. A flag that is pushed once could be stale by then.

That connection has no timers. It ends with the journal's, so a host stops waiting just when the journal gives up on the primary. A request that has not begun by
then is dropped, since its retry may already have been answered. No request is sent twice: the writer gets 503, as it would get a reset from a primary that dies.

## Rotation

`grove rotate` told by a segment's leases whether its former machine had handed over. Leases now outlast a change of hosts, so it refused for ever. Each host now
reports the machine that its bundle names, and the rotation asks whether that machine is still a member. This also removed the guesses about later leases.

## Figures

On 32 cores that other work kept at a load of 40 to 100, with all hosts on one disk.

| `bench/admin/portfolio.py`, 5,000 gateways, one run | one host each | with reserves |
| --- | --- | --- |
| init | 17 to 24 s, 1.5 GB | 25 s, 1.4 GB |
| bundles | 227 MB | 293 MB, of the 300 allowed |
| apply with a building more | 12.5 s, 7 bundles | 12.5 s, 7 bundles |

| `bench/gateway/second_copy.py plain`, three runs in turn | million readings/s |
| --- | --- |
| one copy | 1.32, 1.54, 2.13 |
| two copies, writes to the primary | 1.02, 1.13, 1.19 |
| two copies, writes to the backup | 0.90, 0.99, 0.99 |

The medians put the second copy at 27%, but the runs differ by more than that, so they do not show that it is under 30%.

| `bench/gateway/intake_pauses.py`, twelve faults each | longest pause |
| --- | --- |
| killed, or back with an empty disk | 2.0 to 2.2 s |
| back at once with an old disk | 0.2 to 0.5 s |
| frozen or cut off | 5.0 to 5.5 s |
