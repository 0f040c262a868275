# The first held value keeps its round

## The problem

Models sent a held sensor six timed values in each of two rounds, once at their times and once as a backlog within the lateness.
Live, the rounds had the last value of each. As a backlog they had the first of each, since a value of a round that has ended is counted at once.
In the backlog 8 values were called `saved` and 3 counted: each further value of a round was saved as the repeat of the next round, and the value after it took that repeat away.
`grove send` had the same two outcomes, for a file and for a stream that pauses.

## Options

These were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| The newest always stands, and replaces a value that has counted | Results only add. It would also take a `saved` back. |
| The newest always stands, so a sensor's last value travels as a repeat until a later round's comes | Every value of a sensor that reports in each round would cost about 10 unmerged bytes on each link, or wait a round. A sparse sensor's `saved` would always take the lateness. `grove send` cannot take a row back, so a writer that waits for its verdict would wait for ever. |
| Wait a while for the rest of a backlog | That was there, for 15 s. It is a guess, and only moves the edge. |
| Refuse a round's second value with 400 | Devices that report twice in a round would hear errors for ordinary input, and the newest state must be held anyway. |
| **The first takes the round, and the newest is held after it** | Built. |

It is the only choice that can be made at once and does not depend on delays, and it is the rule of sensors without a hold. It also deleted the wait for a backlog's rest,
and most of the engine of `grove send`. Its price is that a change within a round shows from the next round on, where live values used to show in the same one.

Values without timestamps keep the old rule. They are dated by their arrival, so they always come before their round is counted, and the first of a broker's queue may be hours old.

A stored change must mean what it meant, so the new rule is a new kind of event, which is written only when an earlier value still waits.

## When is a repeat `saved`?

A value without a cell of its own counts only if one of its repeats is sealed. My first plan was a timer in the hold keeper, with a limit on the seal. But rounds are also sealed for being full,
and leases close, so the receipt is now added in the very step that seals, settles or closes. The seal is the only authority, and both are in one write.

- **A retirement** comes without a seal. The log keeps the repeats that it has shown, and the gateway does not know how far that is. To list such a value in `undelivered.csv` could count it twice,
  so it gets `unknown:expired`. One whose repeats have not left is listed.
- **Memory.** A timeline forgets the rounds of a sensor that reports in each only once they have verdicts. So a displaced value is refused before the next report is counted, and not in turn.

## Found on the way

- A sealed round that early settling had filled with a repeat passed for one that had a value of its own, so a late value could get success there. Success now needs a report of that round.
- Seed 318401 of the gateway's simulator: a bad value whose request had waited for a seat spared the newer values only while the newest was still live. After a further bad value it ended them all.

## Tests

`ValuesInOrderGiveTheSameRoundsAtAnyDelayAndOnlyThoseThatCountAreSaved` compares 600 random runs with the plain rule, and `tests/e2e/gateway/test_held_verdicts.py` does so through HTTP, MQTT and `grove send`.
