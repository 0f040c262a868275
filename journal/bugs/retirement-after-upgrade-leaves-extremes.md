# A retirement soon after the upgrade leaves repeats out of min and max

**Found by** a model that tested the operator's tools. It is open.

**How it showed.** All was upgraded from 0.5.0, and the gateway was lost and retired within its lateness. 23 final rows from before the upgrade had mean 455 and max 10.

**Cause.** 0.5.0 logged a repeat only in the sums. Its value is in the gateway's spool alone, until the gateway confirms it at the seal or at a goodbye.

**Why it stays.** With the spool lost, nothing has the value. To confirm those repeats at the upgrade would stop late values from replacing them. No fix was built.

**Test.** None, since it needs the programs of 0.5.0.
