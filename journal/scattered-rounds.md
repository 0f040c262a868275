# Rounds that late readings scatter are added up once, in sheets

**Problem.** With 5% of 24,000 sensors late, four minutes took 30 s and 1.8 GB to read, `--follow` printed nothing, and
`grove bench` on two cores took rounds that it could not read for rounds that never became final. There were four causes:

1. A late reading takes about 8 bytes in the log and some hundreds once decoded. Chapters counted the former, and the cache
   counted chapters.
2. A table holds 78 rounds of 840 series. Once a round lies in more chapters than the cache has, each table decodes them all again.
3. A stream said nothing until its first table was whole. Its client left after 0.9 s and began again on the next replica.
4. All decoding threads shared one heap of glibc's, which [level-memory.md](level-memory.md) had chosen.

**Design.** Chapters end, and the cache evicts, by decoded bytes. Of an older, larger chapter the cache keeps 32 MB, and a
reader decodes the rest in passing. A round in six chapters or more is read from a *sheet*: the sums of a run of rounds twice as
long as those chapters span, at 20 bytes a cell. Sheets are shared and take each entry once, so pages, windows and followers pay only
for what is new. A reader with an older view subtracts what came since. Tidy rounds are read as before. A stream speaks between any two entries.

| option | | |
| --- | --- | --- |
| A larger cache of chapters | A minute of lateness at 5% is 2.9 million partials, about 1 GB. | not built |
| Larger tables for each reader | Memory for each reader, and each page would start again. | not built |
| Each round's sums in the index | A second copy of the log, written again for every late reading. | not built |
| Sheets | `ScatteredRounds` counts under two decodings of each entry, in reads of 20 rounds. | chosen |

A sheet has at most 48 MB, which is 51 s of 840 series. Each further 51 s of lateness decodes the log once more. The cost stays
linear in the data, unless lateness grows with it. When more readers are at different places than 192 MB can serve, the later ones
get shorter sheets, or none, and are slow.

## Figures

One query of 9,600 rounds of one series, with 1,200 late readings a round. Three runs on 16 quiet cores. How many readings miss their
row varies, so the log was 35 to 96 MB.

| | seconds | replica's peak, MB | cost of a round, against 960 rounds |
| --- | --- | --- | --- |
| before | 22.0, 11.7, 8.0 | 1,794, 809, 713 | 109, 8.3, 2.1 |
| after | 0.8, 0.9, 0.4 | 315, 357, 374 | 0.7, 1.4, 0.7 |

Each part, from one run each on a busy machine, so only as a hint:

| | seconds | peak, MB | peak under a [crowd](readers-take-turns.md), MB |
| --- | --- | --- | --- |
| before | 29.8 | 1,773 | 2,624 |
| bounds and sheets, one heap | 20.1 | 299 | |
| bounds and sheets, glibc's heap for each thread | 3.0 | 578 | 2,286 |
| bounds and sheets, jemalloc | 2.0 | 366 | 501 |

So on this campus of one series, the bounds gave the memory and the allocator gave the time. Sheets matter once there are many
series; their own gain was counted in the test, and not timed. The obvious fix, dropping `M_ARENA_MAX`, brought back a peak for each thread.

jemalloc was chosen, and then replaced by TCMalloc. It reads the clock under its own locks, and libfaketime's clock allocates, so a replica
with a false clock never came up. Under 32 streams of 60,000 series the peak was 872 MB with jemalloc, in one run, and 850 to 1,230 MB with TCMalloc.

Waves have many records for each cell, which sheets do not mend: see [folds.md](folds.md).

On 8 cores, the query of 9,600 rounds took 5.1 and 6.1 s with TCMalloc, and 4.2 s in one run with jemalloc. A round cost 1.4 and 1.6 times as much as at 960 rounds,
against 0.9. So with supplements, ten times the data misses the aim of twelve times the cost. The cause was not traced.
