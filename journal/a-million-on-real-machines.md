# A million sensors on real machines

## The questions

These were written down before any machine was started.

1. Does the full portfolio keep its p99 through real gateways with two copies, over TCP with real round trips and loss, and with dashboards running?
   The targets are 1.6 s for near sites, 3 s at 600 ms when all is calm, and at most 0.6 s more for each round trip while other sites are in trouble.
2. How long do readings wait when the leader's machine loses power under that load, when hundreds of gateways lose a host at once, and when a region of
   hundreds of sites returns at once? The targets are 3 s for the first, and 10 s for near sites in the second. [At 300,000 sensors](real-machines.md#the-portfolio-across-wide-links),
   0.8.0 took 21 to 44 s and up to 139 s.
3. Is every acknowledged reading in every replica's final results after all machines have lost power?

**Why one machine cannot answer them.** The portfolio has 5,000 gateway processes and 12,000 relays. The earlier runs put that at about 140 cores, and our machine has 32,
so its runs at full size use the load's own gateway with one copy. Its kernel cannot delay or drop packets, so TCP's own resending has never met this size.
And a killed process keeps its unsynced writes.
