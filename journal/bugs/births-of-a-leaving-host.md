# The last host took its Sparkplug births with it

- **Found by** the shared script `handover_after_edit_loses_births`, which 0.8.0 passed.
- **Showed as** `refused:malformed` for all data that the broker had queued, when a gateway's first host handed over while its second was away.
- **Cause.** With no heir the first host ends its journal, and the second later begins a new one. Its old copy had the births, but the first might have read newer ones.

| option | verdict |
| --- | --- |
| Trust the old copy if the sequence number fits. | Wrong. A rebirth that swaps two aliases fits too, and a test now has that case. |
| Pass the births through the collector. | It changes the ledger's stored format, and births can have 16 MiB. |
| Publish them into the session's queue. | Messages that arrive meanwhile are ahead of them. It also needs a right to publish, and a format of its own. |
| Ask each node for a rebirth just before the last host disconnects. | Chosen. It uses only Sparkplug's own means, and serves any successor. It needs nodes that answer, with births that the broker queues. |
| Use the old copy if Mosquitto's numbers prove that nobody has read on. | Chosen too, for nodes that do not answer. The first delivery must have the next packet id or be a resend, under a subscription id of that copy. |

Only the births are taken from the old copy. Its receipts would let a message count again that the first host had counted and not yet answered.

- **Left.** A node that answers no request is refused until its next birth if the first host read any message after the second had gone. So is the data of the moment before an answer. Nothing then shows which birth holds.
- **Tests.** `test_births_of_a_leaving_host.py`, `Subscriber.FindsABookmarkOnlyIfAllLaterMessagesAreStillToCome`.
