# A stream with pauses took leases without end

**Found by** a model that tested the core.

**How it showed.** The collector grew by 1.1 kB for each reading of `grove send -`.

**Cause.** A pause within a round splits a segment's lane in two, and over 8 lanes were merged again. With 9 bursts a round that never ended, and the collector remembers each lease. A goodbye would not help, since a released lease is remembered for a day.

**Fix.** Each time that a merge is undone by a split, the segment may keep twice as many lanes, so the lanes settle. The limit stops rising near 4,096 connections in all.

**Cost.** More connections for such a stream.

**The script still fails,** with 208 bytes a reading against 200. It runs for 100 s, and so charges one step of 4 MB to 24,000 readings. That step
is the first chapter of the log being summarized. The same load ran for 750 s and 240,000 readings under tcmalloc's heap profiler
(`LD_PRELOAD=libtcmalloc.so.4 HEAPPROFILE=...`), and the script's figure was 94. Live bytes, in kB:

| what | 30 s | 120 s | 210 s | 480 s | 750 s | its limit |
| --- | --- | --- | --- | --- | --- | --- |
| leases | 1,182 | 1,182 | 1,182 | 1,182 | 1,182 | they settle |
| blocks of `Folds` | 0 | 1,305 | 2,611 | 2,611 | 1,305 | freed once final, and 80 MiB |
| decoded covers | 387 | 1,863 | 3,627 | 2,351 | 2,000 | `ChapterCache` keeps one idle chapter, and 128 MiB |
| the log's newest entries | 92 | 419 | 734 | 1,707 | 2,669 | 16 MiB of content, in `DiskLog::append` |
| all | 4,647 | 8,755 | 13,240 | 12,003 | 11,299 | |

Only the newest entries grow steadily, by 11 bytes a reading. The run was too short to reach their limit, which is read from the code.

**Test.** `test_it_stops_taking_new_leases`, and `ChapterCache.KeepsChaptersThatAreStillReadAndTheLastOne`
