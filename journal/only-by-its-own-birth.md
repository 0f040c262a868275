# Sparkplug data is read only by its own birth

## The problem

0.3.0 kept data whose birth was in doubt, and read it by the next birth, or after 10 s by the last, or after 5 minutes by none.
Each of those guesses gave wrong sums on real processes: up to 60 of 60 values under the wrong sensor, and 65531 for -5. Eclipse Tahu
numbers aliases anew at each birth, so even the rebirth that the gateway asks for may describe other data.

## Options

| option | outcome |
| --- | --- |
| Wait, and read by the next or the last birth (0.3.0, 0248eb1) | Counts data across a gap, and swaps sensors in four of the fault scripts. |
| Wait, and read only if the births before and after are equal | Not built. A hidden birth between two equal ones is just what Tahu produces when a device comes and goes. The data would also get 0x83 and then count, and a handover would have to wait for it or carry up to 16 MiB. |
| Refuse at once, and ask for a rebirth | Chosen. No script shows a wrong value. It costs the messages between a gap and the rebirth: one, in `sparkplug_rebirth_renumbers`. |

## What counts as known

A sequence that fits proves little after an absence, since it starts again at each birth: two births in a row fit every time. So after an absence
the gateway wants evidence that the broker would have kept a birth. Either the node's birth came at QoS 1, or a message at QoS 0 arrives with
the subscription identifier of an earlier connection.

A birth that cannot be read still has a topic, which ends the earlier birth. It also excuses one missing number. Otherwise one device with a birth over
the limit would silence its whole node, since each rebirth would have the same gap.

A unit that data states was not stored, so after a restart the birth's unit came back. That was found by reading, and is now a note.

## What the protocol cannot show

A loss of exactly 256 messages that hides a birth, while both connections stay up and the broker's packet ids show nothing. At QoS 0
no host can see that.
