# The audit of gateways sometimes kept no snapshot

**Found by** CI, where `test_every_acknowledgment_of_a_gateway_binds` failed with `empty-record`.

**How it showed.** In three runs the counts of snapshots were 0, 6 and 81. Readers got about 700 usable answers in each.

**Cause.** The test was wrong. Probes ask for the newest round, where some late sender's skip nearly always has no name, as the manual says.
A snapshot was kept only if every skip of the whole campus had one.

**Fix.** A snapshot with unnamed skips is now judged in each series that has none. Each replica is also asked for 20 final rounds, and the
tidy building fills some of those. All that was judged before still is. The breach now says which count was 0.

**Test.** That test, and `wrong-snapshot` among the doctored records.
