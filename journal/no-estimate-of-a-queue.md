# The end of a broker's queue is never estimated

At a broker that is not Mosquitto and forbids the gateway's own message, the end of the queue was [estimated](what-is-not-understood.md#rabbitmqs-backlog-at-a-move)
from its pace. A broker that is slow to fetch a backlog looks like one whose queue has run dry, so a moved sensor's untimed reading could count twice.

| option | verdict |
| --- | --- |
| Wait longer. | It is still a guess. |
| Begin a clean session. | That is exact, but drops the queued readings that have timestamps. A person can choose it, with another client id. |
| Refuse those sensors' untimed readings until the message comes back. | Chosen. `QueueProgress` is deleted. |

A refusal was final for the process, which mattered little beside the estimate. Now the message is sent again every 10 s, or every 10 minutes after two hang-ups,
and the status names the broker. The old test demanded that the mark be passed without the message. The new one demands that it is not, for 15 minutes.

Until the mark, a topic that names a sensor's former segment at the same gateway goes on counting. That doubles nothing.
