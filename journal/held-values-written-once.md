# Held values are written once

## The problem

Up to 0.7.0 a gateway sent each repeat of a held value as a reading, and withdrew it if a late value proved it wrong. So results had to
subtract, extremes needed a third message to confirm each repeat, and every edit, handover and restore had to carry the memory of what
could still be withdrawn. Several known issues came from that or from handing holds over. A gateway kept up with 6,000 held sensors with
extremes at 40 rounds a second, and not with 12,000. Blocks of results only add, so they could not take withdrawals either.

## Options

| design | outcome |
| --- | --- |
| Repeats in rows, withdrawn when wrong (0.7.0) | Measured below. |
| Previews as rows that relays merge | Rejected on paper: the store would need three channels. |
| Previews, and a second, settled transmission at each seal | Rejected on paper: a run for each sensor each second, however still it is. |
| **Runs in supplements, which the collector counts** | Built. |

A gateway says "this sensor has this value in these rounds", and a later run overwrites an earlier one. The collector's `RepeatBook`
keeps the runs. Readers add them to the store's snapshot until the lease's seal passes, and then they are written, once.

## Figures

`bench/gateway/held_values.py`: 1,000 sensors of one series, 150 rounds of 100 ms, a lateness of 5 s, one gateway with one copy and one
replica. Sparse sensors report every 1 to 100 rounds, dense ones in each, and gappy ones every 1 to 3. Late ones report every 1 to 20, up
to 25 rounds late and out of order, and a tenth of their values are bad. Each cell is the range over three seeds. The two versions ran
side by side, their starts two minutes apart, on 32 cores at a load average near 55, so differences of 10 ms mean nothing.

| sensors | version | median until a round is right, ms | kB to the relay | gateway, s | replica, s |
| --- | --- | --- | --- | --- | --- |
| sparse | 0.7.0 | 14 to 26 | 47 to 52 | 0.56 to 0.79 | 0.55 to 0.62 |
| | 0.7.0, extremes | 469 to 486 | 2,462 to 2,485 | 0.81 to 0.99 | 0.73 to 0.81 |
| | new, either | 14 to 22 | 41 to 42 | 0.30 to 0.32 | 0.56 to 0.58 |
| dense | 0.7.0, either | 15 to 26 | 271 to 275 | 0.69 to 0.78 | 0.50 to 0.53 |
| | new, either | 22 to 30 | **295** | **1.00 to 1.05** | 0.45 to 0.49 |
| gappy | 0.7.0 | 19 to 30 | 329 to 332 | 1.73 to 1.90 | 0.56 to 0.70 |
| | 0.7.0, extremes | 220 to 231 | 1,560 to 1,831 | 1.93 to 2.11 | 1.02 to 1.13 |
| | new, either | 26 to 62 | **622 to 641** | 1.12 to 1.18 | 0.70 to 0.79 |
| late | 0.7.0 | 4,027 to 4,034 | 322 to 328 | 2.14 to 2.33 | 0.79 to 0.87 |
| | 0.7.0, extremes | 3,242 to 3,318 | 1,692 to 1,712 | 1.91 to 2.13 | 1.34 to 1.49 |
| | new, either | 3,017 to 3,023 | 125 to 127 | 0.50 to 0.54 | 0.91 to 1.06 |

All final rows of both versions equalled the plain rule's, and so each other's, in all 60 runs. Twelve of those had late sensors and two edits.
The test with 24,000 held sensors with extremes at 40 rounds a second now passes.

Two things got worse. A gappy sensor's values each land on a repeat, so they travel as runs of about 8 bytes, which no relay merges: 1.9
times the bytes on the segment, and the same bytes on every link above it. And a dense sensor costs its gateway a third more, for which I
did not look for the cause.

## A seal that passes a week

The first plan was to have the gateway move its seal in bounded steps. That fails twice on paper. A gateway that has restarted does not know
which sealed rounds have repeats, so it would creep through long empty gaps too. And a retirement settles a whole lateness at once, with no gateway
to pace it.

Readers add unwritten repeats anyway, so settled ones can wait among them. Each entry writes 131,072 cells, and one more for each run that waits.
Results are exact meanwhile, final ones too, and the budget is part of the state machine, so replicas' blocks match. The price is that blocks
alone may lack some final repeats: they are whole only with the checkpoint.

## Views

Each entry publishes a view. Leases lie on 127 shelves, and shelves, leases, series and sensors are copied on write, so a supplement copies
about 80 pointers of 10,000 leases'. I did not measure it at that size. A sensor's runs became a vector, to make that copy one `memcpy`.
Each move of a seal or of the previews' end still looks once at each held sensor of its lease, however many rounds it passes.

## What went wrong

- **An ended repeat and a late value counted together.** A bad value ends a repeat that is already shown. A late value for one of those rounds
  then found no repeat at the gateway and went in a row, which overtook the supplement with the end. A retirement at that moment would have kept both.
  The property test fails on its sixth seed without the fix, which sends such a value as a run too.
- **Settling early could have counted twice.** A sensor with over 4,096 runs has its oldest settled. Past the previews' end the ledger does not
  know of them, and would give those rounds to a successor. So only shown runs are settled early, and a gateway's seal now keeps up with its
  backlog instead of following all of it.
- **Windows with only previews were not listed,** since listings ask the store's count of all readings, which is no series of the campus.
- **Samples stopped.** Relays sampled rows and late readings, so a held sensor kept its first value in `grove sensors`. They now sample runs.
