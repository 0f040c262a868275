# Taking each MQTT message once

**Problem.** Without a timestamp, a message that comes twice counts in two rounds. 0.2.0 kept digests of the last 1,024
deliveries and dropped matches after a resumed session. `tests/e2e/test_mqtt.py` was run against it with Mosquitto 2.0.11.
The figures are messages taken, each with a verdict:

| case | published | 0.2.0 | now |
| --- | --- | --- | --- |
| PUBACKs lost in a backlog, then a reset | 30,000 | 57,014 | 30,000 |
| a broker crashes and gives the same ids to a steady value | 40 | 20 | 40 |
| a broker crashes and sends its saved queue again | 10,020 | 20,020 | 10,020 |
| a changed filter | 2,010 | 4,006 | 2,010 |
| three overlapping filters | 2,000 | 5,996 | 2,000 |
| one retained message after a bridge's restart, `in` and `out` | 0 | 1 and 2 | 0 |
| a message of 40 MiB: growth of the gateway's memory | | 81 MB | under 20 MB |

Pausing the broker in a backlog doubled nothing in the one run against 0.2.0. The reset test loses PUBACKs on purpose, and
did so in each of three runs.

## The library

Counting once needs the DUP flag, a PUBACK that waits for the spool's sync, and a ping at a chosen place. Each candidate
read 500,000 messages of 30 bytes at QoS 1 from a script that floods one loopback socket, and did nothing with them.
Three runs, on 32 cores with a load average of 10:

| client | messages/s | CPU for each | DUP | PUBACK after the sync |
| --- | --- | --- | --- | --- |
| libmosquitto 2.0.11 | 252,000 to 344,000 | 2.9 to 4.0 µs | hidden | only by holding back all writes |
| Paho C 1.3.12, asynchronous | 86,000 to 94,000 | 11 to 12 µs | shown | its header has no such call |
| `src/protocol/mqtt`, with its receipts | 4.4 to 4.8 million | 0.22 to 0.24 µs | shown | yes |

Paho C++ wraps Paho C, and Debian 12 has no other client for C or C++. A subscriber at QoS 1 needs 11 kinds of packet, which
took under 400 lines. As it does no I/O, a model broker can cut its streams at any byte in a unit test.

Through the whole gateway (`bench/gateway/mqtt_rate.py`, one broker, a load average of about 30 to 37, one run each), 0.2.0 saved
172,000, 778,000 and 1,036,000 readings/s with 1, 10 and 24 in a message. This release saved 424,000, 3.1 million and 3.2 million, with
its new parser and spool too. For 0.2.0 the readings began at round 0, since it waits its lateness behind an empty round.

## Choices

**A ping is the fence.** MQTT 5 never confirms a PUBACK at QoS 1. But a broker answers a PINGREQ after it has read what came
before, so one follows each burst of PUBACKs. Receipts are then bounded by what the broker really has in flight, and not by
the Receive Maximum that it may ignore. QoS 2 would be exact, but a subscriber gets it only if each device publishes so.

**DUP alone was not enough.** By the standard, a message without DUP is new. But Mosquitto, after a crash, sends the queue
that it last saved without DUP, and then gives the following ids to new messages. 0.2.0 caught the first case, up to 1,024
messages, by failing the second. Mosquitto stamps a message with its subscription's identifier as it queues it, so each connection
subscribes with new identifiers. Only a message that had waited in the queue across connections can be taken for a replay.

**Overlapping filters.** Merging them into disjoint ones works at every broker, but `+/tele/+` and `zigbee/#` become `+/#`,
which an access list may refuse. So that is done only where there are no subscription identifiers.

**Changed filters.** A clean session would lose the backlog, and unsubscribing first would lose what falls in the gap. So
the filters overlap for a moment, and equal neighbours are one message.

**Bridges.** The first idea was to drop every retained message that equals its topic's last. That would drop the steady
readings of all devices that publish retained, always, to save one reading at each reconnection. It became an option, and the
default waits for the bridge's own notice. The second idea, one repeat for each topic and notice, failed the test with an `out`
bridge: after its restart Mosquitto published the retained message twice.

**Upgrades.** Mosquitto 2.0.11 ignores Retain As Published in a SUBSCRIBE that replaces one, so a session of 0.2.0 would never
show retain flags. The first connection after an upgrade ends and renews each subscription, while a shared one covers the gap.
In a trial with 5,000 messages through the upgrade, distinct values all counted once. With a steady value, 0.2 ms apart, one
was taken for its neighbour's copy.

**Large packets.** Announcing a Maximum Packet Size makes the broker discard a larger message unseen. Skipping it as it arrives
bounds memory as well, and gives it a verdict.
