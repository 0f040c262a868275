# The event loop: plain epoll

**Problem.** Relays pace links of up to 1 Gbit/s and batch about every 5 ms, so timers must be finer than a
millisecond. A load generator drives thousands of sources from one thread. At 40 rounds/s, 500 relays have 4 cores
between them: 200 µs for each relay and round.

**Options.** `bench/net/loop_bench.cpp` bounces a byte over 1,000 socket pairs, and asks for a timer 250 µs ahead.
Three runs on a 32-core virtual machine that had other work:

| loop | ns an event | median timer lateness |
| --- | --- | --- |
| epoll, with `epoll_pwait2` | 2,089, 1,823, 1,864 | 92, 74, 74 µs |
| libuv 1.44 | 1,824, 1,822, 2,686 | 827, 825, 854 µs |

An event costs the same, since the kernel does nearly all the work. libuv's timers count whole milliseconds. Asio was
not built.

**Choice.** epoll. A machine is polled by a timer that its events set to "now", so one heap serves due machines, woken
machines and timeouts, and a turn touches only the machines that have something to do.

**Where the time goes.** `bench/net/transport_bench.cpp` over loopback, CPU for one 16-byte message and its answer, at
both ends together:

| connections × rate | CPU |
| --- | --- |
| 120 × 40/s: each message wakes a sleeping thread | 90 to 106 µs |
| 2,000 × 40/s: the threads seldom sleep | 22 µs |

We expected OpenSSL's record layer to matter, and thought of framing records ourselves. In a profile of the first case,
libssl and libcrypto had 9% and the kernel 84%, with 57% in `_raw_spin_unlock_irqrestore` and `finish_task_switch`,
where a virtual machine pays for waking an idle core. So records stay OpenSSL's. What saves CPU is fewer wake-ups, not
fewer bytes.

**Dozing.** A round cannot leave a relay before all its inputs have come, so waking for each child is waste. While one round
is held, the relay names one missing input, and the loop sleeps in `ppoll` on that socket alone, then reads all that are
ready. It keeps to an input that was last before. A fixed nap would add its length at every hop; this adds nothing to a
round, and at most 5 ms to an alarm or a survey. With more rounds held there is no doze. On `kestrel` at 40 rounds/s a
parent's wake-ups for a round fell from 6.3 to 3.9 ([relay-cpu.md](relay-cpu.md)).
