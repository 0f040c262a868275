# The page's test missed "the busiest link"

**How it showed.** The test sent one burst of 2,001 rounds, and once waited in vain for a load.

**Cause.** A relay reports a load only if its mean over a sample is 0.05% of the link. The burst reaches that in the first sample after the start, and not in a later one.
`/v1/status` showed a load in 7 of 7 runs with the burst within 2.8 s of `grove up`, and in 0 of 5 from 3 s on. After 4 s, bursts of up to 4,000 rounds showed none, and those of 8,000 and 16,000 did.
So a browser that takes 3 s to load the page is enough. That the first sample gains from the traffic of the start is inferred.

**Fix.** None beyond the test's own, which keeps sending until the page shows a load.
