# Small queries starved a large one

**Found by** a model that tested tokens and guards.

**How it showed.** Beside 24 readers of small pages, a page of 100,000 rows got no answer in 60 s.

**Cause.** A quota had no queue, and whoever fitted went first.

**Fix.** Those who wait are served in turn, and nobody passes them. A gateway's large writes use the same class. **Cost:** a small query can wait
behind a large one.

**Test.** `Quota.LetsNobodyPassOneWhoWaits`
