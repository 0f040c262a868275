# A date without dashes was read as Unix seconds

**Found by** a model that tested the operator's tools.

**How it showed.** `--since 20300101` meant August 1970, and so gave every result.

**Cause.** Any number was taken for seconds.

**Fix.** A whole number of 4, 6, 8, 12 or 14 digits that begins with 20 is refused. **Cost:** such seconds need a `.0`.

**Test.** `Times.ADateWithoutDashesIsNotTakenForSeconds`
