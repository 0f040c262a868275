# The processor time of 500 relays at 40 rounds/s

**Problem.** The target is 4 cores for all relays. They take 5.2 to 5.4 on a quiet 32-core virtual machine.

**Where it goes.** A round wakes a relay for each source, each child and its ack: 2.95 times on average on `kestrel`, or
59,000 wake-ups a second. We counted 66,000 to 71,000. Each costs about 75 µs, since the process starts cold. The profile is
flat: over half is the kernel's TCP and wake-up path, about a fifth OpenSSL, and the sums are not visible. The same message
between busy threads costs 22 µs ([event-loop.md](event-loop.md)).

**Tried,** side by side on a loaded machine, so only the ratios count:

| change | µs for a wake-up | kept |
| --- | --- | --- |
| none | 107 and 80 in two comparisons | |
| static OpenSSL, link-time optimization, no PIE | 86 against 107 | no: OpenSSL's fixes would need a new package |
| link-time optimization, no PIE, no PLT, TLS buffers kept | 73 against 80 | no: 10% for less hardening, and still above 4 cores |
| TLS buffers kept | 82 against 80 | no |

Acking every second round would save a sixth of the wake-ups and miss the 25 ms to `saved`, so it was not tried.

With a connection for each sensor, verdicts go out on a common beat of 38 ms. On one machine that changed nothing that we
could measure: relays and the load together fill all 32 cores either way.

At full rate on 99 machines those 24,000 connections at first saved nothing, through 96 epochs. We inferred that 120 sources,
each pacing at its segment's whole rate, overflowed its queue and took the losses for a dead relay. A relay now gives such a
crowd credit for only 50 ms of its segment at a time, and the same run reached 3,477 rounds/s with 5 epochs. Pacing each
source at its share was rejected on paper: a lone late sensor would have held its campus to about two thirds of the bound.
