# An override while an edit waited dropped acknowledged held values

**Found by** a model that tested the operator's tools.

**How it showed.** 22 of 305 values that had got 204 were not in their final rounds. An older value's repeats stood there.

**Cause.** An heir that was granted in a new history took the log to lack some of its predecessor's repeats, and so replaced none.

**Fix.** A goodbye comes after all that a lease has delivered. If the log has that very goodbye, the heir inherits as usual.

**Test.** `AdmissionTest.AnHeirInANewHistoryCanReplaceRepeatsIfTheLogHasItsGoodbye`
