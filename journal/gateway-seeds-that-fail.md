# Gateway seeds 200001 to 300000

About 40 of these failed. The nine below were traced by a model, and fail at 5c0d667c. None was tried on real processes.
`grove-sim-gateway SEED 1` tells a story. [Earlier ranges](bugs/gateway-seeds-that-fail.md) have their own page.

| seeds | breach | who is wrong | state |
| --- | --- | --- | --- |
| 216630, 273395 | A complete row changes. | Grove | [Fixed](bugs/rows-pass-a-seat-after-a-restore.md). |
| 227284 | A complete row is so no longer. | Grove | Fixed with them. |
| 248993 | A held value is not repeated. | the simulator | Open. |
| 249115 | A held value is not repeated. | the simulator, by a guess | Open. |
| 200053, 200640, 200735, 201449 | There are never two copies. | Grove | Open, and no test has it. |

## Held values

**248993, traced.** A rival sender's reading of round 2 was acknowledged when rounds 3 and 4 were final already. The contract demands no repeats of such a reading,
but `Contract::doubt_holds` starts that doubt at the first round that is not final, here 5. A later refusal had round 3 judged again.
The doubt should start at the reading's round.

**249115, a guess from the story.** The only host was frozen from 8.35 s to 12.69 s, and a will came at 12.48 s. Round 8 lacks the repeat.
A freeze of over 3 s is an absence, and [a will ends the hold where that began](../docs/mqtt.md#wills).
`Devices::send_end` dates a death exactly if the same connection acknowledges it within 1 s, and overlooks the freeze.

## Hosts of one gateway in two journals

A new host asks for its journal through one of its segments, and `Journals::journal_for` looks only at the accounts in that segment.
If its partner's journal has none there, as in a segment that has no sensors or just got them, the host begins another journal.
The questions that each host asked were traced in all four seeds. One journal serves with one copy, and rounds become final.

- **200640 and 201449.** The other host is primary of an empty journal. It asks again and again as a free host, but through the same segment,
  since it turns to the next only when it gets no answer.
- **200053 and 200735.** The other host is the only member of an empty journal, and a member that does not lead is never free. It has restarted, and waits for a spare.
  A guess: that spare is its partner, which one question listed there before the answer through another segment gave it a journal of its own.

No fix was tried. A free host could ask through each of its segments in turn, which would mend only the first kind.
The collector must not look in other segments by itself, since a host has shown only the key of the one that it asks through.

The other seeds with this breach were not read: 213256, 214026, 223408, 225066, 229409, 231440, 247840, 257869, 258267, 267040, 270315, 277511, 277740, 282727, 284285 and 297214.

## Other stalls, not read

| awaited | seeds |
| --- | --- |
| Every sensor has a success. | 208055, 217101, 236950, 253560 |
| The faults are over. | 237650, 245115, 255120, 285260, 292641 |
| Intake resumes. | 221778, 286718 |
| The edits have taken effect. | 256245 |
| The gateways have left. | 287667 |

Seeds 253423 and 280221 reported a missing reading, and were [the simulator's fault](bugs/simulator-missed-a-last-answer.md).

## A stall on real processes

In seed 25 of `bench/machine_loss`, a gateway lost all hosts three times, with two restores between. After the third `grove retire` had succeeded,
its new hosts still stood by for a journal that did not answer, and the status asked for `grove retire` again. A second run of that seed did not stall, and the first one's data is gone.
[One cause of just these signs](bugs/a-retirement-spared-a-lost-successor.md) is known.
