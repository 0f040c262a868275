# Congestion control: the kernel's default

**Problem.** Senders pace themselves, over links that `tbf` limits. Some kernels default to BBR, which paces again and
cuts its window every ten seconds. We expected that to cost CPU and to show in the p99, and at first forced Reno.

**Options.** The same programs, built with `TCP_CONGESTION` set to each algorithm, ran side by side on a busy 32-core
machine. `bench/net/over_link` sent one paced stream for 25 s:

| link, load | BBR, p99 wait | CUBIC | Reno |
| --- | --- | --- | --- |
| 100 kbit/s, 90% | 591 µs | 438 µs | 633 µs |
| 10 Mbit/s, 93% | 362 µs | 283 µs | 285 µs |
| 10 Mbit/s, bursts of 20 KB | 12,195 µs | 12,194 µs | 12,207 µs |
| 100 Mbit/s, 93% | 415 µs | 348 µs | 369 µs |

`grove bench --links kernel` ran generated campuses of 40 relays and 2,400 sensors for 22 s:

| run | BBR | CUBIC | Reno |
| --- | --- | --- | --- |
| thin links, `--rate max`: rounds/s | 447.3 | 447.3 | 447.3 |
| fast links, `--rate max`: rounds/s | 3,416 | 3,419 | 3,417 |
| fast links, `--rate max`: cores for the relays | 1.16 | 1.15 | 1.15 |
| 40 rounds/s: p99 to `saved` | 17.9 ms | 17.4 ms | 19.2 ms |

**Choice.** The guess was wrong: paced senders never fill a window, so the algorithm does not matter, and the override
is gone. These links had neither delay nor loss, where the algorithms would differ most.
