# A gateway's memory outgrew its spool in an outage

**Found by** a model that tested limits and permissions.

**How it showed.** With rounds of 1 ms and wide segments it took ten times the spool, and ended before any 503.

**Cause.** After a gap, 2,000 filled rows passed beyond the credit, each of them in memory in full.

**Fix.** Those rows are bounded by 32,768 cells, and are at least 64.

**Cost.** A sparse backlog of a wide segment drains in more steps. This was not measured.

**Test.** `FewWideRowsPassWithoutCreditHoweverSparseTheyAre`.
