# `last` and pages got a false 410

**Found by** a model that tested the clients.

**How it showed.** 2 of 4,126 answers to `last=6s&window=all` were 410.

**Cause.** That of [retention-races-query](retention-races-query.md).

**Fix.** The same.

**Test.** `QueriesUnderRetention.OneThatNamesNoRoundIsNeverGone`
