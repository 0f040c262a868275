# An heir reopened complete rows of a sensor that was added and soon removed

**Found by** the gateway simulator, and traced by a model. It was not tried on real processes.

**How it showed.** A sensor moved to a segment and was removed before it had a lease there. Its rows were complete, and then no longer.

**Cause.** An heir may ask for retired ids, but rows waited for an id that never had a lease only if the sensor went on under another.

**Fix.** They wait for a removed one too.

**Cost.** The rows of a sensor that is removed without ever having had a lease are complete only once they are final.

**Test.** `CompletenessTest.AnHeirMayStillComeForASensorThatWasRemovedBeforeItHadALease`
