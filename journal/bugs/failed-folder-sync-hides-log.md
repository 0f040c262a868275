# A failed sync hid the end of the log

**Found by** a model that tested the core.

**How it showed.** A lone replica refused to start, and `grove override` dropped 91 saved readings.

**Cause.** The file of a new segment stayed after its folder failed to sync, and writing went on in the old one.

**Fix.** The file is removed on failure. A start also drops an empty segment whose entries the one before has, which mends what 0.4.0 left.

**Test.** `LogFolder.AnEmptySegmentThatWasAbandonedHidesNothing`
