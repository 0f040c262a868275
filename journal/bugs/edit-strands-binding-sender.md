# An edit stranded a binding sender

**Found by** a model that tested the core.

**How it showed.** After an edit of a range, a restart under the token was refused. Its stored readings were lost, and its lease
stopped finality.

**Cause.** The client looked its names up in the newest campus, but the lease has the old ids.

**Fix.** The campus keeps every retired id. A feed whose token may have a lease tries each list of ids that its names have had,
with requests that can only resume, and goes on with the list of which most is leased: segments, range and resolution included.

**Not done.** Moving the lease to the new ids. Its stored readings would lie before those existed, and perhaps outside their
range.

**Cost.** If an edit has ever changed its sensors, making such a feed waits for the collector. After 30 s it throws if the token
was granted, since a guess could have acknowledged readings refused.

**Test.** `test_a_binding_sender_that_was_stopped_delivers_under_its_lease`, for eight kinds of edit, and its neighbours in
`test_sender_edits.py`.
