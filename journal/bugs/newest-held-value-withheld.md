# The newest held value waited for ever

**Found by** a model that tested the gateway.

**How it showed.** A reserve with no inputs never delivered it. In a small spool such values took all room, and each sender that was turned away renewed the
wait.

**Cause.** While a backlog was awaited, each sensor's last value waited for a newer one of its round, with no limit.

**Fix.** It waits for 15 s at most, and not in a full spool. **Cost:** a newer value of that round which comes later counts from the next round.

**Test.** `TheNewestIsDeliveredWhileABacklogIsAwaitedForGood`
