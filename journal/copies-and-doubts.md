# Copies and doubts: what the bytes can decide

## The problem

0.7.0 listed seven faults of MQTT, Sparkplug and HTTP retries, and `bugs/` called most of them unfixable. Each argument gave two histories with the same bytes,
but looked only at the payload. TCP, a bridge's notice, a data type and a word of life are bytes too. And where two histories do agree, one of the two errors is
usually the safe one. One rule now covers them: **what may be a copy, or may be dead, does not count, gets no success that could be false, and is told.**

## Resends at any broker

RabbitMQ 4.2.5, run on loopback, does more than number each connection from 1. It stamps the subscription id as it sends, so a resend has a new one. It answers
a ping ahead of its queue, and fetches no retained message for a filter with wildcards.

| option | outcome |
| --- | --- |
| A third stored kind of numbering | Not built. It suits one broker, and changes the format. |
| Doubt every DUP | Not built. It refuses each distinct reading that was lost on its way. |
| Compare topic and payload, and trust ids only where the broker has shown that it keeps them | Chosen. The stored digests already have 36 bits that no id touches. |

The model broker has 30 kinds: five numberings, with and without DUP, and three ways to stamp. On the old code 24 failed with distinct values and 26 with a steady one.
The first version of the fix still doubled steady values at several kinds without DUP. A doubted delivery had no receipt, so when it came again it used up that of an equal
message behind it. It also never ended its doubt of a lone steady sensor at a broker without subscription ids. Now none fails.

One gateway read a real RabbitMQ and a real Mosquitto, with one untimed reading for each sensor. The figures add up down the table. Mosquitto's were right in both.

| after | readings | twice in 0.7.0 | false losses in 0.7.0 | twice, missing or false now |
| --- | --- | --- | --- | --- |
| 4 resets with lost PUBACKs | 240 | 40 | 4 | 0 |
| 3 kills of the gateway | 441 | 70 | 7 | 0 |
| 3 clean restarts | 642 | 70 | 10 | 0 |
| 2 kills of RabbitMQ | 862 | not run | not run | 0 |

**Cost.** At brokers other than Mosquitto, confirmations and each topic's last message are stored, and a steady reading just after a break can be refused.
A gateway with several brokers refuses the untimed backlog of any session whose receipts it lacks. That is what closes the left-out broker across two handovers.

## Retries over HTTP

A client that closes a socket with its answer unread resets the connection. One that cannot be reached acknowledges nothing. After a crash, the note that was synced with the reading is still open.

| option | outcome |
| --- | --- |
| A digest of the body | Not built. Clients retry old lines together with new ones. |
| A digest of each sensor and value | Chosen. |
| Count only once the answer is read | Not built. A crash just after the answer would lose an acknowledged reading. |
| 400 for every retry | Never false, but it calls a reading dropped that counts, and the fault script requires 204. |
| 204 for every retry | After a crash the first answer may have been read, and the reading is then a new one. |
| 204 once, and only if the first success is known to be lost | Chosen. The writer then holds one success for one counted reading. |

The first version took any reset for that knowledge. A model that audited it sent a steady value through HAProxy, which resets by habit: of 12 readings 6 got 204, and 3 counted.
Now a reset within 250 ms of the answer shows that it was seen. A later one proves a loss only if the kernel showed the answer unread in a local client's socket, and otherwise gives 400.
A local writer that closed 0.2 s after an unread answer then had its retry count twice. So an early reset also gives 400 if the last look showed the answer unread. That look may be 50 ms old, which rules out a 204.

TLS's closing alert would itself cause a reset, since most clients close without reading it. So it is left out behind a watched answer.

**Cost.** A request of 100,000 untimed lines takes 65 to 111 ms, against 29 to 31. One of 1,000 takes 2.4 to 2.8 ms, against 2.1 to 3.0, and one line 1.3 to 1.8, against 1.3 to 1.7.
Those are the medians of three alternating runs on a busy machine, and nothing was tuned. A writer that never reads its answers has equal values refused for 5 minutes.

## Holds, wills and births

| case | what shows it | now |
| --- | --- | --- |
| A Sparkplug will below its birth's number | nothing | The holds end at once, and the node is asked. The wait of 10 s and the backdating are deleted. |
| A birth lost before the broker | a bridge's notice, or an alias with another data type | The births end, and the node is asked. |
| A device resends its last timed reading | each will's topic has said `online` | It is held again. The old argument missed that a bridge's word does not take back the device's own will. |
| A failover with an unchanged value | a bridge's copy comes at once | After a second, the value belongs to the later broker. |
| An old retained will at QoS 0 | another QoS, or a queued copy | It is no news, like one at QoS 1, and the status names the sensor. |

The last row is the one place where doubt keeps a value, since the fault script requires it. An unretained will at QoS 0 is lost in an absence just the same.
It goes only for a value that was held before the absence: the audit showed a device that returned and died within one.
To clear or mark the retained will would decide it, but other subscribers would hear that.

A wrong step: once restarted ids no longer passed for a loss, a true second death at RabbitMQ passed for a fetched will. Found by reading. Only the connection's first subscription ids
now count as fetching, and wildcards do not where the ids restart.

## What stays undecidable

In each row both histories bring the gateway the same bytes at the same times. To take the second for true would refuse all steady sensors, all aliases or all holds.

| taken for true | the other history |
| --- | --- |
| A device publishes 21 twice. | It resends one 21. The broker passes on neither its DUP nor its packet id. |
| A writer reads its answer, and writes 21 again. | A proxy read the answer and lost it, or the writer retries after 5 minutes. |
| A writer sees its answer, and resets at once. | It gives up within 250 ms of the answer's arrival, or 50 ms if it is local, and retries. |
| A local writer leaves its answer unread for 250 ms, resets, and retries. | It reads it and resets between two looks, 50 ms apart, and measures 21 again. That reading gets 204 and does not count. |
| A new gateway gets a new message behind the answer to its ping. | The broker has loaded an old queue, sets no DUP, and has no subscription ids or stamps them as it sends. |
| A new gateway finds an unread backlog at its only broker. | A bridge has copied it from a broker that an earlier gateway read. |
| Birth (0), then data (1). | A birth with other aliases of the same types was lost between them, with no notice. |
| The retained will is the old one. | The device died again during the absence, at a QoS that the broker does not queue. |
| A second broker brings a bridge's copy. | The device failed over within a second, and keeps sending that value at least as often. |

## Open

A mark in the queue, which a move between gateways needs, is passed by a new subscription id or an idle ping. At RabbitMQ both can overtake a backlog. [A later entry](what-is-not-understood.md) shows and mends that. It also bounds the doubt of a will at QoS 0, and ends the refusals behind HAProxy.
