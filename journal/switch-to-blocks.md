# Replicas keep their past in blocks

**Problem.** The log was the store of results, so only retention cut it, and only behind final rounds. An absent site or one reading far
ahead filled the disk, and an empty replica replayed everything. [blocks.md](blocks.md) built the store. This is how replicas came to use it.

## Figures

`bench/store/recovery.py`, kestrel-floors, 80 s at full speed and then 40 rounds/s. Three replicas shared one disk and loopback, with a warm
cache, on a machine with a load of 37 to 89 from other work. The old release was not timed beside it.

| | first run, 908 MB | second run, 858 MB |
| --- | --- | --- |
| rounds at full speed, of the bound | 111% | 108% |
| wait for a verdict then, p50 | 0.68 s | 0.70 s |
| largest replica then | 793 MB | 759 MB |
| restart to first answer | 0.53, 0.31, 0.16 s | 0.25, 0.31, 0.32 s |
| empty disk to first answer | 3.72, 2.77, 2.60 s | 1.70, 1.91, 2.07 s |
| `cp` and `sync` of the same blocks | 1.65, 1.01, 0.97 s | 0.74, 0.76, 0.70 s |
| first backup, and the next | 1.19, 0.28 s | 0.96, 0.22 s |

Between the runs, the taker learnt to start when a peer appears, where it had waited for its next second.

**Catch-up reaches 34 to 44% of `cp`, and misses the half that was asked.** That is 410 to 500 MB/s, with the process's start and the replay
of 66 MB of log counted in. Untried: a thread that syncs while the next pieces arrive, and a window above 4 MiB.

I did not profile the run at full speed. Its memory and its 0.7 s suggest that sealed tails queue for the one flushing thread.

## Choices

- **A replica that lacks blocks acknowledges nothing.** My first plan let it, since it does store the new entries. But then the leader and
  a copying replica can commit and cut, the third is reset to a checkpoint too, and one disk holds all of the past. The price: with one
  replica away and one copying, three replicas save nothing.
- **It tells peers that its checkpoint is committed.** Otherwise the last whole replica may hold those entries without knowing that it may apply them,
  and can win no election to find out.
- **Retention goes by when the campus passed a round.** A round's own time would drop an imported history at once, and never drop a fast
  replay. Finality is what an absent site holds up. The times are in the manifest, since the log is gone.
- **Replay checks the time of the last flushed entry.** The store ignores entries that it has, so after an override it would
  silently have ignored new ones under old indexes.
- **A backup is updated in place,** with its manifest as the one point of commit. Hard links and an exchange of folders would be simpler, but
  many network file systems have neither.
- **The log keeps two checkpoints.** Cut at the newest, a lone replica would hang on one file.

## What failed

- **Two sealed tails were too few.** With a failing disk and short tails a lone replica stopped saving within 2 s, where the old store went on. An existing
  fault test showed it. The limit is now 256 MiB or 16 tails.
- **An unreadable checkpoint gave a wrong answer.** Another change had briefly broken their format. The transport took the error for a bad
  message and only dropped the connection, so an emptied replica went on, and answered 3,594 readings of 11,100 or more. It now stops.
- **A lone replica that could not flush refused reads,** since they waited for committed entries that it could not apply.

The test of power cuts drops what real processes have not synced, by a preloaded library. It fails when the sync of a block is taken out.

## Open

- Rounds of over 3.75 s have no level of minutes, so `retention_s` alone frees nothing for them.
- A failed daily backup shows only in systemd.
- If only replicas that are still copying are left, there is no override: it takes a backup.
