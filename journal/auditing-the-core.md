# Auditing the core

## The problem

The simulator caught the planted lack of a restart rule in only about 2 of 1,500, and its
auditor took much on trust: it accepted half a grace, counted from when *any* sensor passed a round, and checked the
cause of no refusal but `late`.

## The ambush

Plain Raft loses an entry when two replicas commit it, one forgets it, and the other drops out. The first ambush cut
the leader off as the forgetful replica restarted. But even with the bug planted, a restarted replica waits for an
answer from both peers, and by the time the leader could answer it could also send the missing entries.

Now the third replica is down while the others commit. All three then restart together, so the old leader answers
probes but leads nobody, and it crashes as soon as all have heard each other. The bug was caught in 13 of the first 59 seeds.

## The auditor

Loosening each check until it fitted the ledger had made it weak. It now keeps its own roll of leases from the log, and
times entries by the clock of the leader that proposed them. So it demands the whole grace from when most sensors passed,
the exact final round, and a cause in the log for every refusal.

With edits of the campus and cuts of the log added, 1 of 20,000 seeds failed, and the fault was the scenario's: it made
its last sources from a campus that a queued edit then replaced.

## What reading found and no seed did

| fault | why the simulator missed it |
| --- | --- |
| A round submitted between a lapse and a fence was reported `saved`. | It needs the Welcome to arrive between a submit and the next poll, which the simulator's clients leave no time for. |
| Under a short retention, a stale copy of a first Hello could claim a forgotten lease anew. | No seed lets a lease be forgotten. |
| A relay that restarted within one survey could be sent its former life's grants. | It needs a restart and a second answer within one survey. |
| Hellos could fill the log, and skips a relay's memory, without limit. | Its sources are honest. |

Each now has a unit test.

## Fuzzing

A decoder alone reaches few of its caller's states, so frames are forged inside running deployments instead, with each
type of frame getting about the same share. Forged but well-formed frames make results wrong, since relays are trusted,
so these runs check for crashes, spinning, floods and whose connection closes, and not the sums.
