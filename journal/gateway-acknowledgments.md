# When the gateway acknowledges

**Problem.** A PUBACK or a 204 tells the sender to forget a reading, so it must follow the spool's sync.

The gateway reads a burst of messages, syncs, and only then writes their PUBACKs. [Taking each MQTT message
once](mqtt-subscriber.md) covers a crash between the two.

**Sharing syncs.** `bench/gateway/throughput.py`, 4,800 one-line requests from 16 senders, two runs each, on a 32-core
machine with a load average of 25 to 90:

| design | syncs | requests/s |
| --- | --- | --- |
| write outside the lock; each waiter syncs whatever is unsynced | 3,120 and 3,095 | 756 and 843 |
| also return at once if a write that began after the call has finished | 1,585 and 1,322 | 1,439 and 1,417 |

The first looked like group commit and was not: under steady arrivals something is always unsynced. With `urllib` as the
sender the two could hardly be told apart (4,449 and 4,277 syncs), so the benchmark uses bare sockets.

**Other findings of the same benchmark.**

- Large requests first ran at 620,000 readings/s whatever the settings. That was the test campus's 10 Mbit/s segment.
- Peak memory was 280 MB: each HTTP thread's allocator arena kept its largest request. Two arenas gave 37 to 88 MB.
- A profile showed the main thread spinning, since `skip_to` wakes the client even when it changes nothing. CPU for a
  backlog of 384,000 JSON messages fell from 6.6 s to 3.3 s.
- MQTT was the slower input, at 52,000 to 178,000 messages/s. Half of the gateway's time there was libmosquitto's `read`
  and `write` calls, several for each message, and the broker used about two thirds as much CPU as the gateway.
