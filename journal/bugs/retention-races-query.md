# Retention overtook a query

**Found by** a model that tested the core.

**How it showed.** A query with no start got 410 now and then.

**Cause.** Its range was fixed from a view, and retention moved on before the rounds were read.

**Fix.** The request is answered again from a new view whenever retention has moved meanwhile, and gets 503 after four tries. A stream moves a start that it was not given.

**Test.** `QueriesUnderRetention.OneThatNamesNoRoundIsNeverGone`
