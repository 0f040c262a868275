# Messages that await an edit

## The problem

A gateway hears of an edit up to 3 s after it is committed. Meanwhile it called an added sensor unknown, and a broker drops what is refused. A model's script lost
12 of 12 first readings just after `grove apply` had returned. The same gap made both gateways refuse a moving sensor, and refused a device that changed its topic at the edit.
An earlier patch paused the brokers for up to 2 s once the gateway knew that it was behind. It covered only the fetch, and dated all other sensors' untimed readings up to 17 rounds late.

## Options

| option | against it |
| --- | --- |
| Push each edit to the gateways. | It narrows the gap, and a frozen or cut-off gateway still has it. |
| Only let `grove apply` wait. | It helps nothing that is published while the command runs, as in a move. It was built too, since HTTP writers and Sparkplug need it. |
| Keep unknown messages in the journal. | On a shared topic most messages are other gateways', and many devices send an unknown field in each. Every byte of that would be synced twice. |
| Refuse at once, keep silently, and count later. | A reading would be refused and then count, which the verdicts promise never to do. |
| Keep them for a fixed time. | Any time is a guess: too short in an outage, and a needless delay otherwise. |
| Keep them in memory until the leader has said, after their arrival, that there was no edit. | A question every 2 s from a gateway that sees unknown names, and a verdict that is up to 2 s late. Chosen. |

Only the last was built. Nothing that is kept has had success, so a crash that loses it breaks no promise.

The plan was to keep only timed messages. But the pause had been saving the untimed backlog of a sensor that was added while the gateway was down, and a
value that is sent only on change would have been lost for hours. A message that is read again at its first arrival goes to the same round, so untimed ones are kept too.
The exception is a sensor that the gateway already knew under another topic, whose untimed message may be a second copy.

A kept value may have been ended by a will that named no known sensor. So while anything is kept, all later messages are, and only their ends of the newly placed values are used.

## The wait in `grove apply`

The ledger shows which ids a gateway wants, but not a new hold or scale, nor whether a gateway that wants no new id has seen the edit. So the gateway tells the leader its
version. That is no request of the log: no result depends on it. It is repeated for 20 s, since a new leader knows nothing of it.

A stopped gateway would be missed only after 5 s without news. Its relay sees the connection end at once, so the leader goes by that too.

For a gateway without the API, the study proposed that the command fail. The edit is committed by then, so that would only have been a louder warning. Instead the
same request fetches the segment's slice through the relays. The leader cuts slices on its loop, which is slow for a large campus, so this stays the second way.

## Two quick edits

The collector offers no seat for an id that has been replaced. The study proposed refusing any second change of an id within the gateway's lateness. That would stop most
operators who correct a typing error, and nearly always for nothing. Readings are lost only if the first id never got a seat and either no earlier seat takes its rounds, or
that seat has another unit. The command stops in just those cases, and first gives a running gateway time to get the seat.

A seat for the replaced id would need no guard. But the gateway would have to want ids that its campus has retired, and each rule that takes the last id for the present one would change.

When each sensor's unit changed was only in memory, so a further edit and a restart made late readings doubtful. It is now in the journal's note of the last edit.

## What still pauses

A broker's reading for a sensor with no seat used to hold up its session for 2 s, and now waits in the journal at once. One whose sensor is changing its id still holds it up for the
round trip that brings the new seat, or 2 s at most. Otherwise a value that only the new range allows would be refused.
