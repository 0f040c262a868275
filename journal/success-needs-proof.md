# Success needs proof

## The problem

0.3.0 sorted each delivery into "new" and "copy", and answered success for both. Where the bytes allow either, it guessed. An untimed
backlog lost 19 of 30 readings and a bridge's reconnection 11 of 75, all with success, and a broker's old state counted 1,500 as 3,000.

There is now a third answer, "possible copy". A reading with a time goes on to its cell, which decides. One without is refused.

| script | before | after |
| --- | --- | --- |
| untimed backlog | 19 successes in no result | 0; the 19 get 0x83 and a verdict |
| bridge | 11 | 0; the 11 get 0x83 and a verdict |
| broker's old state | 3,000 counted | 1,500 |
| Mosquitto's default queue | 2,000 dropped in silence | a warning |

## A retry, or another reading?

The spool has one bit for each cell, so it could not tell. None of the alternatives below was built.

- Refusing every duplicate is safe, but gives 400 to each honest retry after a lost 204.
- A digest for each open cell is exact, but cells are stored as runs of almost no size, and a campus at 40 rounds/s has 288 million open ones.
- A digest of each request misses Telegraf's retry, whose batch may have grown.

Chosen: 5 bytes for each of the last 50,000 to 100,000 timed readings, appended to a note, and indexed only when a duplicate comes. An older
retry gets 400 and is still not counted twice. The first size was 200,000, which did not fit into a bequest.

## Seeing what the broker drops

Mosquitto's `$SYS` counter of drops is for all clients and moves every 10 s. But it numbers a message before it finds the queue full, so packet
ids skip by exactly the loss. Drops are at the queue's end and show only at the next message, so when the broker is idle the gateway subscribes again to
`$SYS/broker/version`, whose retained message is that next one. Ids that do not go on from the last also give away a return to an old state.

## Brokers that reuse packet ids

They show neither. A replay was known only by its content, so a queue from before the last 32,768 receipts counted twice. The unit test
for it skipped that case.

| option | verdict |
| --- | --- |
| doubt every backlog once a receipt has been dropped | Safe, but each reconnection would refuse all untimed and all Sparkplug backlog. |
| a longer history | It moves the limit. |
| **new subscription identifiers each second, and doubt a backlog whose identifier is older than the history** | Built. It costs a SUBSCRIBE a second, only at such brokers. |

It also shrinks the other doubt: a steady value in a backlog is now compared with one second of messages, not with 32,768.
That doubt used to end holds. It no longer does if the message equals its topic's last, or if the resent run repeats the newest
receipts in order, since every state is then the same whether they are copies or not. A run that two reads cut apart still ends them.

The simulator then lost its excuse for such brokers, and 3 of 13,600 seeds failed for it. Two had a Sparkplug birth among the
resends of a session whose receipts were gone, and all data after it was refused. The broker resends in order, so such a run is now read from its node's birth on.
In the third, a retirement took the birth with it, and data is rightly refused until the next.

**Open.** A broker that reuses ids *and* has no subscription identifiers marks no backlog. Its return to a state from before the history
would count untimed readings again. Doubting all until the first idle ping was weighed, but a broker that paces its backlog looks idle.

## Bridges that do not announce themselves

Their copy has the bytes of a steady device's next reading, and nothing in `$SYS` tells them apart in time.

| option | a bridge's copy | a steady device |
| --- | --- | --- |
| count it, as 0.3.0 (`--retained-repeats`) | counts twice | counts |
| refuse it (`--retained-changes-only`) | refused | never counts again |
| **count it only when the device is due** | refused, unless it comes just then | counts; loses one after a restart, and two to learn a pace other than the round's |

With a real Mosquitto, a steady device had 13 of 14 readings counted across a restart, and the other got 0x83. A device that repeats itself at
uneven times gets none of its repeats counted, and should have timestamps or `--retained-repeats`. That is off by default because it doubles behind such a bridge.

A bridge that is not in bridge mode (`try_private false`) passes live messages on unretained, so its copy was the topic's first retained
message and counted even with an announcement. The gateway now keeps each topic's last message. The spool notes only that the topic is in use,
since contents would double its traffic. **Open:** a successor does not get those notes, which would take 10 bytes a topic on thin links.

## Wills

A bridge's will stands for many devices, and names do not say which. So the gateway notes the topic of each held sensor's last value, and a will ends
a filter of topics. That also works for aliases, and for devices that are named in the payload.
