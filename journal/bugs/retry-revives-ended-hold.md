# A retry revived a hold that a bad value had ended

**Found by** a model that tested the gateway.

**How it showed.** A request was sent again after an edit, or had three values with one stamp. 36 of 36 final rounds of the fault counted its value.

**Cause.** The timeline knew a retry only by equal steps in the same scale, and only for two values of a stamp.

**Fix.** Once a hold has ended, a value with its stamp is a duplicate if a bad value is stamped later, if it is equal in either scale, or if it is among the
recent readings. The check comes before the timeline, since stored journals must replay as they did. **Cost:** a device that fails and returns to an earlier
value within one stamp is missing until its next value.

**Test.** `ARetryRevivesNoHold`
