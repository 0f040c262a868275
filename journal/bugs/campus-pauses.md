# The whole campus paused for seconds, because Linux moved a shared page

**Found by** half an hour of the troubled portfolio under `bench/long_turns.py`. Two earlier runs had [paused for 2.2 and 4.6 s](../long-turns.md) with no trace.

**How it showed.** All three replicas had a turn of 0.87 s at the same moment, each inside OpenSSL's own code and in no system call. Another such turn spent all its 888 ms at one address, in the first page of `libssl`'s code.
Relays stood still too, on and off for 35 s.

**Cause.** Linux compacts memory in the background, and `kcompactd` was taking 28% of a core. To move a page, it takes it from every process that maps it, and whoever touches it meanwhile waits.
Its profile was all such walks and the flushes of address caches. The lab's 12,000 relays and its replicas all map the same libraries. So this is a fault of the lab, and a machine with a few processes does not have it.
A fresh machine has just read those files into scattered pages, which would explain why only first runs paused (*inferred*).

**Fix.** Before it forks 1,000 relays or more, `grove-lab-relays` replaces its program and libraries with a copy in huge pages. Compaction does not move those, and no replica shares them.
Four full-size runs with it, of 18 minutes in all, had no pause of this kind. Compaction cannot be brought about without changing the whole machine, so that is weak evidence.

**Cost.** A profiler names the functions only of the last, smaller batch. Use `--relays-singly` for a whole profile. Each relay shows 4.7 MB more of shared pages. The relays' processor time is the same within the noise: 5.3 to 5.8 cores, against 5.5 and 5.7.

**Wrong guess.** The first touch of a page that the host has not backed is slow, at 6 ms for 2 MB against 0.1 to 0.4 ms. That lengthens turns while a replica grows, but it was not this pause.

**Test.** `OwnCode.AProcessGoesOnWithNoCodeOfAnyFile` checks the copy, and not the pause.
