# Expired message refuses backlog

**Found by** a model that tested the connectors.

**How it showed.** 50 of 50 untimed readings were refused as copies.

**Cause.** Any skipped packet id could be an old queue from before a wrap of the ids.

**Fix.** A delivery whose subscription id lies wholly within the receipts is judged by them. The ids are renewed every 4,096 deliveries, so that this holds in old sessions. **Left:** just after a handover or an upgrade the receipts may be too few, and the doubt stays.

**Test.** `Subscriber.ASkippedIdBeforeABacklogIsNoOldState`
