# Modbus: one request out for each address

**Problem.** 0.3.0 gave each unit a thread, and a turn on the connection that expired after 0.3 s, when the next unit opened another
connection. Behind a converter that passes an answer on to whoever asked last, 6 of 20 values were another meter's. A gateway that takes
one connection refused the second, so live units were declared dead, as they were on a bus that takes 0.5 s an exchange. A request that
was halved stayed halved, and one that got no answer was never halved. All of these decisions sat in threads, where no table could test them.

## The line

| option | result |
| --- | --- |
| Keep the turns, and check the unit id | On paper: it cures the swap between units, but not the false deaths, nor a swap between two requests to one unit. |
| One request, and close the connection after a timeout | On paper: the converter sends the late answer to the new connection, and a device that is deaf after connecting is never read. |
| Go on asking a unit that owes an answer, but only for answers of another size | On paper: a lost frame costs 2 s less, but an exception has no size, and a repeated request leaves a second answer owed. |
| **One request; after its timeout other units go on, and its own unit waits as long again** | Chosen. No swap in 40 simulated runs of 10 minutes behind such a converter, with 2% of answers lost and 4% taking up to 5 s. |

Keeping the connection has a second gain: a late answer is seen, so the timeout lengthens by itself. Devices that take 2.5 s or 7 s, or
are deaf for a second, are read with no setting.

The price is that a dead unit now takes time from its neighbours. `bench/gateway/devices.py`, one run each on a busy machine, with
21,600 live sensors polled each second and every tenth device dead:

| devices | 0.3.0 (0248eb1) | now |
| --- | --- | --- |
| 1,200 hosts | 21,600 saved/s, 0.19 cores | 21,600, 0.06 cores |
| 40 hosts of 30 units | 21,600, 0.38 cores | 18,751, 0.06 cores |

That bench's server answers units side by side, which no serial bus can. A wrong value is worse than a skipped poll, so the loss stays.
It is bounded by giving the dead a fifth of the line. The first version charged a mute register one timeout, though it holds up its own
unit for two, and the unit's other sensors lost a third of their polls. A table test showed that.

## Dead, or only this request

Silence is followed by a probe for one sensor, sent only when no earlier request can still be on the bus. An answer blames the request,
which is halved. Rejoining merges all pieces that answer and lets halving find the fault again. Undoing one cut at a time would have
taken 40 polls to mend 40 registers.

## Without libmodbus

It blocks, does not check the unit id, takes a late answer for an error, and needed a descriptor table for each host because it uses
`select()`. Grove sends four kinds of request, whose framing is 70 lines. pymodbus's server remains the outside peer in the tests.

## Raw codes

A signed type's lowest value is refused by default: it is the usual code for no value, and otherwise an overflow. 0xFFFF is a true value
of counters, masks and many converters. It is refused where the point lists it, where the metric's `error_codes` do, and with a scale register, since SunSpec defines them. Comparing every error code
with the raw number would have refused 8.5 degrees for a code of 85, so only those at the end of the type's range are.

## Padding

A device that fills one register and pads the rest gave 21, 0 and 0 for 21, 22 and 23, unless its points had a setting.

| option | result |
| --- | --- |
| halve any request whose answer ends in zeros | On paper: an idle meter would be read a register at a time for ever. |
| one check a poll, of one zero after another | Built first. A true zero just behind the filled part let the padding count until its turn came. |
| **check all of them before the first value, and one at every tenth poll afterwards** | Chosen. A block whose last register has held anything else costs nothing. |

A padded register that truly held the filler, and then changes while all before it stay as they were, is found only at its next check.

An undeclared scale factor has no safe default: nothing marks the neighbouring register as one.
