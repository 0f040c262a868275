# A retirement passed a gateway that had just come back

**Found by** a model that tested the operator's tools.

**How it showed.** Without `--force`, `grove retire` ended the lease of a serving gateway, and 4 acknowledged readings were lost.

**Cause.** The guard went ahead at once if the last report was 4 s old, and the first report comes up to 3 s after a start.

**Fix.** The guard listens for 10 s from the request on. A request for the lease counts as a sign of life too.

**Test.** `test_a_gateway_that_has_just_come_back_is_not_retired`
