# Handshakes: small, and fair in a crowd

**Problem.** Over 1,500 handshakes happen at start-up, some on 100 kbit/s links, and a failover includes one. Peers that
have not authenticated must cost bounded memory without locking out real ones.

**Size and cost.** One group, cipher and signature scheme, no chain, no tickets and no compatibility records. In
`bench/net/transport_bench.cpp`, a handshake costs about 1.1 ms of CPU for both ends together, and an open connection
39 KB of heap for both ends. Across a 100 kbit/s link it took 2 ms, because it fits in the link's two-packet burst.
Ed25519 was not tried.

**Crowds.** A listener keeps 96 unauthenticated connections. The first rule closed the oldest that had sent no whole
message whenever a newcomer needed room. That closed real peers: epoll reported the listener again before the connection
just accepted, which thus looked silent. Reading each connection as it is accepted mended it, and `TCP_DEFER_ACCEPT`
means that there is something to read.

| sources dialling one listener at once | before | after |
| --- | --- | --- |
| 120 | 144 dials, 93 ms | 120 dials, 84 ms |
| 2,000 | 11,244 dials, 1,860 ms | 2,000 dials, 1,394 ms |
| 6,000 | 113,957 dials, 11,416 ms | 11,362 dials, 4,089 ms |

At 6,000, the queue is longer than a dialler's patience of 1.5 s, so some dial again.

**Making keys.** `bench/net/keys_bench.cpp` makes 9,700 keys and certificates. It took 3.9 s on one thread, and 2.6,
3.3, 3.5 and 2.8 s on 2, 4, 8 and 16, with 65% of a four-thread profile in libc. The gain did not pay for the code, so
there is one thread.
