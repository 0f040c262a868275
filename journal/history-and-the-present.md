# History, far rounds and the present

**Problem.** A sensor's rounds only go forward, so whatever lands ahead of the clock shuts its live readings out until the clock
gets there. In 0.3.0 an export of 36 days on a campus with no `origin` was moved to round 0, which put final results 35 days
ahead, with exit 0. One row for round 5,000,000 cost its sensor 58 days.

## Dated history

| option | outcome |
| --- | --- |
| Move an empty deployment's origin back, so that the dates hold | Not built. Every source, spool and round number already heard would change meaning, and it helps only until the first reading. |
| Rounds before 0 | Not built. Rounds are unsigned in every format. |
| Refuse, name `grove import --origin`, and keep the old behaviour as `--replay` | Chosen. |

`--replay` gains a look at old data without a new deployment. It is off because results get other dates and live readings become
late. Use it in a lab.

A refused file used to skip round 0 as it ended, which would have made the retry with `--replay` late in that round. An input
with no rows now closes nothing.

**The exception.** Two of the example exports that must load are dated 2024, on a campus with no `origin`. So a lab still replays
a file of at most ten times, if it ends within the 10 minutes by which any dated row may be ahead. It gets a note, and its
results have the lab's dates. This is a compromise between two demands, and a real deployment never does it.

## A round far ahead

| option | outcome |
| --- | --- |
| Save it, and let the next lease reopen the rounds that were leapt | Built afterwards, as the cure beside this guard: [bringing-back.md](bringing-back.md). |
| A nearer horizon in the ledger | Not built. It sees one segment's lease, so it would refuse a replay of the whole campus with a long gap, and its refusal ends the lease. |
| Refuse the row in the client | Chosen. It knows all the program's sensors, refuses just that row, and changes no format. |

The limit is 10 minutes, as for dated rows, and at least 1,000 rounds, so that sparse replays with long rounds pass. A program
with most of the campus is a replay. `grove send` asks more, since one mistyped row makes all the file's sensors skip, and
finality would follow them: most of the campus must have a row after the leap.

Not covered: a C++ feed that is not attached yet has no clock to judge by, and clients of 0.3.0 do not check.

## The length of rounds

`grove import` took 25 ms whatever the sensors did, and held nothing without a column. It now takes the shortest period: a longer
round drops readings, and a shorter one only repeats values. A room at 30 each minute and one at 15 every ten minutes give 22.5
(`test_import.py`), where their 66 rows alone average 28.6. With no period anywhere it says so and goes on, since an error would
stop scripts that are right.
