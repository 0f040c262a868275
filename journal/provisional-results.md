# Results while rounds stay open

**Problem.** A round now waits for a gateway however long it is away. Reading the code of 0.2.0 showed three things that
assumed short waits. Summaries and windows stopped at `final_below`, so one absent building froze every chart. The search
for a round's chapters ran from the first chapter that had reached the round to the first that opened after it was final,
which after a day's outage is the whole day, for every read of that day ever after. And one reading far in the future made
every later chapter look as if it had reached every round.

Only the chosen design was built. The others were ruled out on paper.

| option | why not |
| --- | --- |
| keep open windows in memory until they are final | 17,280 windows of 5 s a day, at 40 kB each, are 700 MB a day of outage |
| mark windows dirty and add them up again from the log | A backlog of 263 MB would read the day's 18 GB again, and each supplement its window and four longer ones |
| a summary for each building | Series need not follow buildings |
| **add each chapter of the log to the windows that it touches** | chosen |

Sums only ever gain, so a summary can follow the log and ignore finality. One mark, stored in the same transaction, says
which entries the summaries hold. A read adds the entries from the mark to its view, which is the open chapter or so, or
subtracts them if the summaries have overtaken it. A reading is thus in every window as soon as it is applied. The
subtraction will not do for minima and maxima: those must read such a window from the log.

A restart replays the same entries, so the summaries stay. An operator can cut the log, though, and a stale sum would then
be silently wrong. The mark therefore names its chapter's end and time, and is believed only once the replay has produced
that chapter again. Otherwise the days that were not yet final are summed anew. The index of 0.2.0 is upgraded the same way:
its whole days stay.

Chapters are found by their spans of rounds, filed by length in powers of two, which is one search for each length in use.
SQLite's R*Tree would do it in a line, but has 32-bit coordinates and no cheap "first span after".

## Figures

`results_bench kestrel-floors.json 3456000 [b07]`: a day of 840 series, one run each, side by side on a shared 32-core
machine at a load of about 20. The backlog follows the live day in that log, and is not mixed with further live rounds.

| | 0.2.0, all final | now, all final | 12 series away, none final | after they caught up |
| --- | --- | --- | --- | --- |
| CPU to apply and summarize | 15.7 s | 16.9 s | 17.0 s | 2.0 s more |
| the same by quarter | | 4.2, 4.2, 4.1, 4.3 | 4.4, 4.2, 4.1, 4.4 | 0.60, 0.52, 0.44, 0.44 |
| resident MB by quarter | | 100, 107, 119, 118 | 112 in each | 232 in each |
| the day by series | 10 ms | 9 ms | 7 ms | 6 ms |
| by hour and series | 51 ms | 52 ms | 44 ms | 28 ms |
| by 61 s, whole campus | 1.45 s | 1.31 s | 1.17 s | 1.32 s |
| `/v1/latest` | | 5 ms | 5 ms | 4 ms |

The last column's memory was taken after the same process had fetched pages of 100,000 rows.

On a running cluster of three floors with one away, each of 200 queries sent right after a `saved` verdict, to the replicas
in turn, had that round and called it complete: 1.7 ms at the median, 3.1 ms at the 99th percentile. A stream had it after
44 and 59 ms. Streams wait on purpose, or a healthy campus would send every round twice.

Which series are complete takes a look at every sensor, so it is worked out when a read passes its barrier, and otherwise
at most ten times a second. An older answer only says "not yet".

# Summaries outlive retention

Retention cuts at any round, and the minute that it cuts is then partly in no log. So the archive holds the totals of exactly
the dropped rounds, by minute and longer, and a window is its archived part plus its kept part. The archive has its own file,
since the index may be deleted and the archive cannot be made again.

A replica that is sent a checkpoint lacks the dropped rounds. The checkpoint cannot carry the summaries: it is written eight
times in each retention period, and minutes alone grow by an estimated 17 MB a day for 840 series. The replica knows which rounds its archive has
counted, asks the others for the whole minutes around each gap, and adds what they have less what it has. Repeated answers
add nothing.

**Left open.** The log is cut only from its start. A reading far in the future keeps its chapter, and so all later ones, on
disk until its own round has aged. The gateway refuses times over a minute ahead and `grove send` over ten, so that takes a
program that numbers its own rounds. Far skips alone pin nothing, and a checkpoint says where readings end, so they hide nothing.
