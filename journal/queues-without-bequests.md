# Brokers' queues without bequests

## The problem

In 0.7.0 a leaving gateway bequeathed its sessions, so its successor knew which queue had been read, and under which client id. With the journal,
sessions pass only between the hosts of one gateway. Five existing tests then counted an untimed value twice.

Two new tests publish 50 steps a second, each message for a sensor of its own, so that every loss and copy shows. Before any change, with Mosquitto:

| case | untimed readings that counted twice |
| --- | --- |
| Failover and back, by kill, freeze, hung disk, lost disk, stop and handover | 0, and none lost |
| A move, or a merger, to a gateway that lags | 0 |
| A merger within a segment | 28 |
| A split that returns to an old queue, under two kinds of topic | 9 and 11 |
| A new spool that finds an old queue, beside the other gateway and after it | 37 and 27 |

I had expected the failovers to fail. They needed nothing: receipts are committed with the readings, and inputs restart with each term.

## Options

| option | result |
| --- | --- |
| Go by the segments that a session last served, and a flag for a rival. | The state above. It sees no change within a segment, and no absence in which another gateway came and went. |
| Note each sensor that the journal wants and lacks, but trust the queue that a new spool finds. | Written, and dropped before it ran: by construction it leaves the 27. |
| Let the ledger say who had a sensor last. | Not built. A gateway's name does not determine its client id, so the ledger would have to know sessions. |
| Note each such sensor, for a new spool too. | 0 in all cases. Chosen. |

The price is that an untimed backlog no longer counts after a retirement, or after a handover with no second host. It gets `refused:duplicate`.
Such readings would have counted in the round of their arrival, and so at most one for each sensor.

Two small rules keep a first start from refusing anything. A new session passes its mark at once, and the input waits up to a second for all seats before it connects.

With RabbitMQ 4.2.5 that rule at first refused every untimed reading for the 30 s that the test waited. Its queue has no mark, never runs dry for a
second at 100 messages a second, and was taken to be a day old. I first asked for ten seconds that are mostly pauses of 5 ms or more. That failed on a busy machine, where
the gateway itself took half of the time. Now each of those seconds must have fewer messages for each pause than the broker has room for.
A message of the gateway's own would be an exact mark, but needs the right to publish, and was not tried.

Reading a merged gateway's queue went. A gateway now serves the sensors that it has while others are held, so its own queue has the gap's messages.
