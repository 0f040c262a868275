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

A broker that reuses ids at once shows neither. There, a replay is known only by its content, within the last 32,768 receipts, or 1,024 after a handover.
Changing the subscription identifier every so many messages would close that, and is not built.

## Wills

A bridge's will stands for many devices, and names do not say which. So the gateway notes the topic of each held sensor's last value, and a will ends
a filter of topics. That also works for aliases, and for devices that are named in the payload.
