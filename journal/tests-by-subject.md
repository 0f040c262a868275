# Tests by subject, and the cost of building

**Problem.** `tests/e2e` had 258 files in one folder, and 142 imported from others, so no test could be moved or deleted alone.

A script moved each shared name, with all that it uses, into a module of `support/`, and sorted the files into 13 folders. The 2,451 tests that were collected before were collected after.
The script dropped four `type: ignore` comments on imports, which were put back by hand. Expected failures are now strict, except those that judge speed or a random seed.

Not done: handing out tests by their recorded times, and running the stages in two phases.

## Precompiled headers gain nothing

Nine checkouts' builds kept 32 cores full, and compiling was the bottleneck of the whole day. `-fsyntax-only` took 5.2 s of a file's 6.7 s, so I guessed that parsing the standard library was the cost. That was wrong.

| file, processor seconds on a busy machine | plain | with the standard library, fmt and Abseil precompiled |
| --- | --- | --- |
| `ledger/leases.cpp` | 8.2 | 7.0 |
| `admission/hold_keeper.cpp` | 8.6 | 7.6 |
| `api/metrics.cpp` | 12.0 | 14.3 |

So the time goes into Grove's own headers and the templates that they instantiate. `-O1` and `-O0` were no faster than `-O3` either. What does help is to change headers such as `ledger.h` and `messages.h` once and early,
since each such change costs every other checkout about 70 minutes of processor time.

## Failures of the first whole run

| test | cause |
| --- | --- |
| `sim`, `sim_bands`, `OpenRounds.AStrayReading…` | Their sources ran ahead of the clock on a campus that goes by it, which now needs a stated replay. They state it. The auditor learnt that a stated replay vouches for its rounds, and ends the wait for sensors that have left. |
| `test_a_later_lease_of_a_former_machine…` | The former gateway now keeps its seat for its lateness, so the refusal named it first. |
| `test_readings_in_few_of_many_rounds…[5]` | Its 503 came from the phase `confirming`, and not from a full spool. A gateway enters that after it has stood still, and the machine's load was 170. The stall itself is inferred. Three more runs each of 0.9.0 and of this code peaked at 290 to 331 MB. |
