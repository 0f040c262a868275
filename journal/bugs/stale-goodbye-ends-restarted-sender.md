# An old run's goodbye ended the live run's lease

**Found by** a model that tested the relays.

**How it showed.** A binding sender restarted under its token and acknowledged a reading. A relay that had been cut off then repeated the old run's
goodbye, and the round became final with a count of 0.

**Cause.** A relay repeats a request after each survey, whether or not its source lives, and the ledger obeys the last one. Runs and tokens are
random, so they have no order.

**Fix.** The leader answers a request that would oust another source or run with a challenge, which names that one's grant. The relay asks again only
when its source has received a ping sent since. So the asker lived after that grant, whatever was delayed or frozen. I dropped two simpler ideas. To
ignore earlier runs would shut out a live one for good if a dead one's first Hello came late. To trust bytes that a relay has just read fails after a
freeze. **Cost:** a takeover takes one more trip to the leader and to the source.

**Test.** `TakeoverTest.*`, `RelayTest.RepeatsAChallengedRequestOnlyOnceItsSourceHasAnsweredSince`
