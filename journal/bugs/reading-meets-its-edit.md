# A reading that met an edit was refused as unknown

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A write that was under way as its sensor moved got 400 and `unknown_sensor`. Under load,
`test_what_was_acknowledged_counts_once` failed so.

**Cause.** Inputs match names to ids before their turn comes, and by then the id had no lease that would take it.

**Fix.** A writer over HTTP gets 503, and nothing of its request is kept. A broker's or a meter's reading is parked for the new
id, in its scale, and so is the end of a hold. Parked readings now survive a change of scale too.

**Cost.** A reading that is converted has been rounded to the old resolution first.

**Test.** `AdmissionTest.ABatchFromBeforeAnEditFindsItsSensorsNewId`
