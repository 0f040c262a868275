# History, far rounds and the present

**Problem.** A sensor's rounds only go forward, so whatever lands ahead of the clock shuts its live readings out until the clock
gets there. In 0.3.0 an export of 36 days on a campus with no `origin` was moved to round 0, which put final results 35 days
ahead, with exit 0. One row for round 5,000,000 cost its sensor 58 days.

## Dated history

| option | outcome |
| --- | --- |
| Move an empty deployment's origin back, so that the dates hold | Built later, for samples only: see below. It helps only until the first lease. |
| Rounds before 0 | Not built. Rounds are unsigned in every format. |
| Refuse, name `grove import --origin`, and keep the old behaviour as `--replay` | Chosen. |

`--replay` gains a look at old data without a new deployment. It is off because results get other dates and live readings become
late. Use it in a lab.

A refused file used to skip round 0 as it ended, which would have made the retry with `--replay` late in that round. An input
with no rows now closes nothing.

**Samples.** Two of the example exports that must load are dated 2024, on a campus with no `origin`. At first a lab replayed a file
of at most ten times unasked, which gave its results false dates. Now the request for the lease names the file's times, and a ledger
that has never granted a lease moves its origin back in the same entry, so nobody has counted by the old one. An edit of the campus
could not be atomic in that way. Larger files and real deployments are still refused: the origin moves once, so a second, older
export would find no room, and that choice is the user's.

## A round far ahead

| option | outcome |
| --- | --- |
| Save it, and let the next lease reopen the rounds that were leapt | Built afterwards, as the cure beside this guard: [bringing-back.md](bringing-back.md). |
| A nearer horizon in the ledger | Not built. It sees one segment's lease, so it would refuse a replay of the whole campus with a long gap, and its refusal ends the lease. |
| Refuse the row in the client | Chosen. It knows all the program's sensors, refuses just that row, and changes no format. |

The limit is 10 minutes, as for dated rows, and at least 1,000 rounds, so that sparse replays with long rounds pass. What is
not refused is saved as a leap in doubt.

## Leaps in doubt

Two ways to a lock-out were left. A gap of up to 256 rounds went as empty rounds, which moved the present: four hours, with rounds of
a minute. And a leap by most of the campus became final, which on a campus of one sensor, or in a wide file, is one row.

| option | outcome |
| --- | --- |
| Refuse these too | Not built. With rounds of a minute it refuses a file of rounds 0 and 30. |
| The ledger judges by the readings alone | Not built. It cannot know of `--replay` or `skip_to`, and gateways and old clients would change too. |
| The source sends such a gap in a Hello that says "in doubt", and those sensors are no part of the majority | Chosen. The reading is saved, and a later Hello or the clock lifts the doubt. |

Final rounds cannot reopen, so some inputs must be called replays, and docs/dev/leaps.md lists them. The first rules lacked "100 rounds
have outrun the clock". Two tests of 0.3.0, each a long run and then one far round, never became final. Such an input has given up the
present already, and so has a deployment in which a long file goes on from an earlier replay. A wrong guess the other way costs little: results are provisional, with a note.

Not covered: clients of 0.3.0 and binding feeds never doubt. A leader whose clock is an hour behind delays the finality of ordinary
feeds by that hour, and for as long as it is behind if they report less than once a minute.

## The length of rounds

`grove import` took 25 ms whatever the sensors did, and held nothing without a column. It now takes the shortest period: a longer
round drops readings, and a shorter one only repeats values. A room at 30 each minute and one at 15 every ten minutes give 22.5
(`test_import.py`), where their 66 rows alone average 28.6. With no period anywhere it says so and goes on, since an error would
stop scripts that are right.
