# What MQTT cannot show

**Found by** models that tested the connectors (K10, K11). The first two are assumptions. The others have a safe side, which `test_inputs_in_doubt.py` tests. For each there are two histories
that bring the gateway the same bytes at the same times, and that need different results. So no rule is right in both.

## A publisher's resend

| history | right |
| --- | --- |
| A device publishes 21, misses the PUBACK, reconnects and sends it again with DUP. | one reading |
| It publishes 21, reconnects, and publishes a new 21. | two readings |

The broker passes on neither the publisher's packet id nor its DUP flag: it sets that flag only for its own retransmissions (MQTT-3.3.1-3). Refusing every equal untimed value would
silence each steady sensor. The gateway counts both. A timestamp in the payload settles it.

## A birth that is lost unnoticed

| history | right |
| --- | --- |
| Birth (0) with t = alias 1, then data (1) for alias 1. | t |
| The same birth. Then a birth (0) with u = alias 1 is lost before the broker, alone or with a multiple of 256 others. Data (1) for alias 1. | u |

Data has no `bdSeq`, and the broker's packet ids skip nothing, since it never had those messages. To refuse in the second history is to refuse all aliased data.
Asking for a rebirth does not help, since that may number the aliases anew. The gateway reads by the birth that it knows.

## A backlog after a crash

| history | right |
| --- | --- |
| Birth (0) at QoS 0 with t = alias 1. The gateway crashes. Data (1) for alias 1 is queued. | t |
| The same, but a birth (0) with u = alias 1 is published just before the data, into the dead gateway's socket or while it is away. | u |

The broker owes no delivery at QoS 0, and such a message takes no packet id. Here the second history takes only one ordinary fault, so the gateway refuses, with 0x83 and a verdict,
and asks for a rebirth. That costs true readings in the first. Reading by a rebirth that equals the old birth was rejected in `../only-by-its-own-birth.md`.
A node that publishes its births at QoS 1 has no such gap, but the specification demands QoS 0 (tck-id-topics-nbirth-mqtt).

## A retained will at QoS 0

| history | right |
| --- | --- |
| A device dies, returns without replacing its retained will, and sends 21. The gateway restarts. | 21 is held |
| The same, but the device dies again while the gateway is away. | the hold ends |

The broker queues nothing at QoS 0, and the second will replaces the retained one with the same bytes. The gateway ends the hold.

## A will and a timed value that come twice

| history | right |
| --- | --- |
| A device sends 21 with a time, dies, returns and resends that reading. | 21 is held |
| It sends 21 with a time and dies. A cache or a bridge publishes that reading again. | the hold stays ended |

The gateway keeps the hold ended until a newer value. A word `online` between the two would not settle it: the bridge that keeps the cache publishes that word too.

## A move between two gateways

Two sessions share no place in the stream, and a gateway has no right to publish a mark.

| what the new gateway gets | one history | the other | it chooses |
| --- | --- | --- | --- |
| An untimed value from before its lease. | The old gateway had read the edit, and refused it. | It had not, and counted it. | to refuse |
| No news of a held value. | There was none. | A will came under a filter that only the old gateway has, just after that let go. | to end the hold |

A message under the new segment's topic that comes before the edit is read is refused too. That could be decided, by keeping every such message until the campus is known to be
current. It was not built: the topic is what keeps one segment's publishers from another's sensors, and no gateway that is cut off can know that.

## Other cases with a safe side

| the gateway gets | one history | the other | it chooses |
| --- | --- | --- | --- |
| A retained reading that equals the one fetched at its first start. | The device has measured it again. | A bridge publishes a dead device's value of last month again. | to refuse |
| A good value, and then a bad one with an earlier time. | The bad one is a backlog. | The device has failed, and its clock has gone back. | to end the hold |
| A left-out broker's untimed backlog, of a sensor that was heard meanwhile. | The device used both brokers. | They are bridged. | to refuse |
| An untimed reading or Sparkplug data from before it was granted the sensor. | The gateway before had stopped reading. | It counted the reading, or alone read a newer birth. | to refuse |
| `{"W": 5000, "W_SF": -1}` | The bridge has applied the factor. | It has not. | to refuse, and name the declaration |
| `{"W": 500, "StatusCode": 7}` | 7 means running. | 7 means a fault. | the same |

Unknown text under an unknown key has no safe side: nearly every device sends a name or a version. Grove now knows the usual words for a broken sensor in five more languages,
and the rest stays an assumption.

**Later.** Part of what this entry leaves open could be decided after all. See `../copies-and-doubts.md`.
