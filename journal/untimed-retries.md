# Untimed retries take the safe side

Five scripts by models showed untimed writes that counted twice or got a false 204. Each rested on a guess about what the writer knew.

## A first try that comes after its retry

| option | why, or why not |
| --- | --- |
| Journal each sensor's newest write. | Hosts share no steady clock, and their wall clocks may differ by more than a retry takes. |
| Keep answered digests for 5 minutes. | Every steady value would be in doubt. |
| Drop a write whose writer has hung up. | A proxy may keep the connection, and some clients end their side at once and still read. Taken, for writes that have also waited 0.1 s. |
| Drop a write from before the term. | Taken. Within a term one process sees all writes, so its memory is enough. |

Both get 503, since nothing is taken and a writer that still waits should try again.

## What shows that an answer was read

A client that closes a socket with unread data resets it. HAProxy resets by habit, which is why an early reset used to pass for "read". But it closes in order if it has
already seen the server's end. The gateway now corks the answer, so that it leaves in one packet with the FIN. With that, the tests behind HAProxy pass with no exception for resets.

The first version also doubted every answer whose connection still stood. A model then showed that a plain loop of `answer = urlopen(...)` keeps its last connection
during the next request, so 1 of 12 steady values counted. An answer that left within 1 s now passes for read there, since no writer that leaks its socket gives up so soon.

## What cannot be decided

These two histories have the same packets at the gateway:

1. A writer sends `x value=1`, reads 204, closes in order, and sends `x value=1` as a new reading.
2. A proxy does the same, but has lost the first answer, and the second write is a retry.

To refuse the second would refuse every steady value, so this stays an assumption. `early_give_up_counts_retry_twice --proxy` fails for that reason.
