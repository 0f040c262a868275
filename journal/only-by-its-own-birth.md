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
the gateway wants evidence that it would have seen a birth, or its loss. The birth must have come at QoS 1, from a broker that marks its starts.

**QoS 0.** A backlog at QoS 0 used to count as evidence, if the node's and the gateway's clocks showed that it was one. In the simulator a
gateway's clock stepped 2 s ahead during a restart, and a value landed under another sensor. Better clocks would not help, since a birth at
QoS 0 is also lost in the socket of a gateway that dies. The presumption is deleted. That costs such a node's backlog up to its next birth.

**QoS 1.** The audit crashed Mosquitto back to its autosave while the gateway was away. A birth was lost, and both the packet ids and the
sequence went on without a gap. A node that follows the specification is reborn when it reconnects, but one behind a bridge notices nothing.

| option | outcome |
| --- | --- |
| No birth outlasts an absence | Not built. It drops the acknowledged backlog of every handover, which `sparkplug_handover` forbids. |
| Ask for `$SYS/broker/uptime` | Not built. The answer comes after the backlog, and is up to 10 s old. |
| Judge by the pauses between timestamps | Not built. It is another guess. |
| Take `$SYS/broker/version` as a mark | Chosen. Mosquitto publishes it at each start, so it is in the session's queue just where messages may be missing. |

The gateway already subscribes to that topic as a probe, whose answer alone has the retain flag. At a broker that has never answered the
probe, no birth outlasts an absence.

**Wills.** Any will with another `bdSeq` was ignored, so a hold outlasted the will of a later session. Now only the 127 numbers before the
birth's are ignored.

A birth that cannot be read still has a topic, which ends the earlier birth. It also excuses one missing number. Otherwise one device with a birth over
the limit would silence its whole node, since each rebirth would have the same gap.

A unit that data states was not stored, so after a restart the birth's unit came back. That was found by reading, and is now a note.

## What the protocol cannot show

A loss of exactly 256 messages that hides a birth, while both connections stay up and the broker's packet ids show nothing. At QoS 0
no host can see that.

A loss before the gateway's broker, as at a bridge, after which the sequence fits by chance. And a broker that answers the probe but does
not publish it at a start, or whose access rules have since withheld it, is trusted wrongly.
