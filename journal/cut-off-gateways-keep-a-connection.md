# A gateway that is cut off keeps its connection to the API

**The problem.** A gateway whose relays were cut off opened 4 to 6 TLS connections a second to the API, for as long as that lasted. With 240
of them, one replica went from 0.06 to 1.5 of its 2 cores. A host asks twice a second, and each question had a new client. That began with
the first replica, and made a handshake with each until it met the leader.

| option | verdict |
| --- | --- |
| Ask more and more rarely. | This was the first plan, and it is unsafe. `grove retire` waits 1.2 s so that a gateway which reaches only the API hears of it, and the collector takes a host for silent after 3 s. A gateway that asked less often would acknowledge readings after its retirement. |
| Only remember the leader. | Two handshakes a second would remain. |
| Remember the leader, and keep the connection. | Chosen. The questions keep their pace, and cost no handshake. |

A replica that answers 503 keeps its connection too, so a lasting election costs no handshakes either. A connection that the replica has
closed is replaced within the same call. The question may then arrive twice, which it always could. The client is renewed every 30 s, so
that it reads the authority's certificate again. The pause after a request that timed out is unchanged.

**What is left.** Each such host holds one of a replica's 1,024 connections. Beyond that number the replica closes idle ones, and hosts
make handshakes again.

**Test.** `ReplicaCallerTest`.
