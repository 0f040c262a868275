# Broker restart loses overlapped

**Found by** a model that tested the connectors.

**How it showed.** 100 of 180 readings got success and never counted.

**Cause.** Only the first matching filter's copy was taken, and a restarted Mosquitto sends one copy, for any filter.

**Fix.** Whichever copy comes first stands for the message. The 256 newest awaited copies are stored with the receipts. For later ones, see `late-copy-counts-twice.md`.

**Test.** `test_overlapping_filters_lose_nothing_when_the_broker_restarts`
