# One request ended a replica

**Found by** a model that tested the store and its queries.

**How it showed.** `GET /v1/rounds/4611686018427387904/missing`, with a tenant's token, aborted each replica that was asked.

**Cause.** One parser served both rounds and ends of ranges, so it let the end of all rounds pass for a round. The store asserted on the range.

**Fix.** A round is at most the last one. The store's two checks on the rounds of a query now fail the request, not the process. I read the other
assertions that a route can reach (sensor sets, the campus's clock, HTTP's reader), and each has a check before it. **Cost:** none.

**Test.** `test_a_wrong_request_is_told_why`
