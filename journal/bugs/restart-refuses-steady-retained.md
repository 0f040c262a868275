# A restart refused steady retained readings

**Found by** a model that tested the inputs.

**How it showed.** After a restart of under a second, a device's next 3 readings were refused, and its hold lapsed.

**Cause.** A topic's pace was not stored, and one lost message broke it too.

**Fix.** The notes keep each pace, in Unix time. A known pace also outlasts one lost or late message, of which one reading is still refused.

**Cost.** About 18 bytes of notes for each retained message, and for each such topic in a handover.

**Test.** `Subscriber.ADevicesPaceOutlastsARestart`
