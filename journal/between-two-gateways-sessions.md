# Between two gateways' sessions

## The problem

A gateway subscribed only once it had a seat. At a split, what was published from the old gateway's stop until then was in the old one's queue, which refused it, or in none:
12 readings after a restart of 2 s, and 64 after 15 s. And a successor of several gateways took on one client id, so the other queues stayed unread.
`bugs/split-drops-timed-readings.md` and `bugs/listening-ahead-at-a-split.md` have the earlier tries.

## Options

| option | against it |
| --- | --- |
| The old gateway keeps the sensors until its queue is read. | It was built earlier and undone: the loss rose from 1 s to 10 s. |
| The waiting gateway subscribes under its own client id. | The old gateway may have kept that very id. |
| It listens under a throwaway id, and offers what it has heard once it has the seats. | A second connection, and memory. Chosen, as in the earlier try that was never merged. |

Both uses go through one rule: only a reading with a timestamp counts, and only in an empty cell. That needs no order between the gateways, and a repeat is harmless.

It listens whenever another source holds a sensor that it wants, also if it serves others. Its own session then refuses those readings as `held`, which is true at that moment.
If the holder was stopped and returns without the sensors, nobody else has them.

## Held values

The second connection is not in step with the first, so it could bring a value after the first has brought its will. Such a value gets an end just behind its own time, and counts in its
own round alone. That end would also cut the same value if the first connection had brought it. So a value whose round has a report is dropped before, and nothing is offered until the first has read its queue.

## Traps

With Mosquitto's `use_username_as_clientid`, any second connection is the gateway's own session. Where there is a user or a certificate, a first connection asks for a lasting session under a new id. If it
finds one, no second connection is used. That interrupts the running gateway once.

A queue that has been read would grow for ever, since its subscriptions stay, so its session is ended. That is done only while no other source holds any of this gateway's sensors, since the id could otherwise be in use again.
