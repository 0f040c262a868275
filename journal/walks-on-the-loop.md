# The loop pays by leases and runs, not by sensors

## The problem

With a million sensors in 9,500 leases, the replicas' loops walked all leases and sensors many times a second, and single turns took hundreds of
milliseconds. I profiled the leader's loop on the calm portfolio with its segments moved to 311 relays, which keeps the sensors, leases and series. The
machine was busy, so these are about twice an idle machine's times. They are milliseconds of the loop in each second, of 582 in all.

| job | before | after the first commit | cause |
| --- | --- | --- | --- |
| completeness | 96 | 37 | For each of 13,000 cohorts, up to three searches of a `std::map` by token, about 20 times a second. |
| the status | 93 | 29 | 48 bytes for each sensor, and a map entry and a text for each gateway. |
| seals, in both ledgers and on arrival | 61 | 23 | The same map by token, and a multiset with a node for each lease's seal. |
| resolving covers, in both ledgers | 17 | 8 | Each new cover walked its sensors. |
| checkpoints | 9 | 6 | A row for each sensor, three times over. |
| grace and slow sources | 7 | 3 | The map again, and a hash table that was built anew every 2 s. |
| the sensors' histories | 7 | 8 | I took it for the walk over the bits. That is gone and the time is not, so it is probably the number of runs. |

The second run met a busier machine: functions that I had not touched took about a fifth longer in it. A troubled profile also showed the credit's floor, and the status's work
off the loop, which was 7% of all three replicas.

## What was done

- **Leases have slots** (`LeaseTable`). A sensor stores the slot of its last holder, and tokens are hashed. The three maps stay, since several
  callers need the order of tokens.
- **Tables by sensor mark where their value changes** (`RunTable`). A look-up is still one load, and a walk costs by runs. This serves covers, cohorts, the leap of a
  gateway and checkpoints.
- **A cover's resolution survives** changes of leases that it does not touch.
- **Cohorts remember their standing,** with the version of their lease and the number of their track's rounds.
- **The credit's floor** reads a dense record for each lease. Its memory had 56 bytes for each sensor, of which one in a hundred was used. The median is found by splitting
  and not by sorting.
- **The status is made of runs,** on and off the loop.
- **An edit is prepared once** (`PreparedCampus`), on the API's thread. The leader neither encodes nor decodes it on the loop, and its ledgers share one campus.
  Dating an edit looks closely only at sensors that it may have changed. `propose_campus` also searched all segments by name for each lease, 45 million comparisons.

## The result

The full portfolio on an idle machine of 32 cores, with `--replica-cores 4 --warm-up 12`, at 437fbc11 and c0e85d3d in turns. **Each row is one run of each commit,**
because I spent the three repeats on three loads. Nothing was wrong in any run.

| load | replicas, cores | longest turn, ms | p99 until saved, s | a replica's peak, MB |
| --- | --- | --- | --- | --- |
| calm, 22 s | 1.16 to 0.82 | 246 to 111 | 1.75 to 1.31 | 1,478 to 1,095 |
| troubled, 30 s | 1.39 to 1.06 | 359 to 173 | 1.51 to 1.34 | 1,395 to 1,063 |
| calm, with an edit that adds a segment | 1.21 to 0.92 | 524 to 108 | 1.98 to 1.31 | 1,580 to 1,152 |

The older commit's troubled run waited longer for its virtual processors than the others did. Before, the mean wait in the second of the edit rose from 0.8 to 1.7 s. Now
that second does not stand out.

`build/bench/loop_pauses` gives each job alone. The first two columns are from a machine with a load of over 100, and show the second commit's own gain. Its
edit adds and retires sensors in one building.

| job, ms | first commit, busy | second commit, busy | second commit, idle |
| --- | --- | --- | --- |
| completeness, when nothing has changed | 0.6 | 0.13 | 0.11 |
| completeness, when every lease has changed | 6.6 | 5.2 | 2.8 |
| the status: sensors, and gateways' copies | 14 and 4.9 | 7.2 and 4.8 | 3.5 and 2.4 |
| grace | 3.0 | 1.3 | 0.34 |
| credit | 0.36 | 0.39 | 0.14 |
| a checkpoint, of 7.7 MB | 45 | 38 | 27 |
| a new leader's copy of the ledger | 50 | 34 | 23 |
| an edit, in a ledger that has it prepared | 141 | 63 | 40 |
| an edit, in a follower | 331 | 285 | 144 |

## Options that I did not take

- **Lists of changed leases, pushed to each reader.** Completeness, credit, grace and the status would each need a list of their own, and a missed push would make replicas
  differ. Comparing two counters for each cohort needs only that a lease changes through one function. Every lease changes each second anyway, so a list would save only the scan.
- **A credit floor that visits only the leases that moved.** Its paces are sampled by time, so it would not give the same floors. The dense passes take 0.14 ms, at most 85 times a second.
  With them, 16 seeds of `grove-sim-flow` save exactly the same 30,502,700 readings as before, and miss the same three targets by the same figures.
- **Keeping the cohorts across an edit.** Their first rounds depend on stand-ins and former ids, and I could not show that no stale one would remain. Cutting by the campus's runs costs 13 ms.
- **Writing checkpoints on another thread.** That needs a copy of the ledger first, which costs as much as the writing.

## Wrong guesses

- I expected the first commit to make completeness ten times cheaper, and it gave 2.6. What remained was waiting for memory. Each page of cohorts had a vector of its own, and a walk
  over a `std::map` with random keys waits for one miss after another. So the second commit put the cohorts in one array, and walks leases by slot.
- I expected runs to make a checkpoint nearly free. It still takes 27 ms, half of that for 9,500 leases with several allocations each.

## What differs in behaviour

- A sensor whose last lease is forgotten no longer takes a later lease with the same token for its holder. Callers used to check for that one by one, and some did not.
- The credit's floor knows a lease by its first sensor, and no longer by the first to start. That only matters for which earlier lease's pace a new lease inherits.
- The log refuses a slice in place of a whole campus. The API did so already.

## What stands in the way now

The target of 50 ms a turn is not met, and neither is 0.5 cores. No single job above takes 50 ms on the leader, but one turn handles all ready sockets, makes an entry,
applies a batch and may write a checkpoint. I did not trace the turns of 111 and 173 ms. The likely sum is the herd at the start of a round together with a checkpoint or an epoch.

- **A turn has no budget.** It should stop applying and decoding after some milliseconds, and a checkpoint should get a turn to itself.
- **Coding covers and waves** was the largest part of the loop after the first commit, about 120 of 400 ms a second, and storing was next with 44.
- **A checkpoint's floor** is a copy of 7.7 MB, or under 2 ms. It would come near that if each lease kept its encoded form, apart from its seal and counters.
- **Epochs and plans** still cost by the whole campus. I did not touch them.
- **Followers decode an edit on their loops,** both at once, so nothing commits for about 0.15 s. They should prepare it on a thread before they apply its entry.
  The real cure is a log that holds an edit's differences, and a campus that shares its unchanged parts with the last version.
- **After an edit** the leader frees the old campus, compares all tags and builds a `Slicer` on its loop, and `most_window_rounds` takes 8 ms.
- `Ledger::has_series_of` checks every series of every partial, and could be kept with the cover's resolution.
- If the clocks of all real gateways run ahead of the collector's, `Strays` still keeps a map entry for each sensor.
