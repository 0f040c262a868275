# The page's words misled

**Found by** a model that tested the page in a browser.

**How it showed.** A tenant's mean was called the whole campus's, and a token with no sensors healthy. Bands pushed "provisional" out of sight. Kept
hours had no chart, a past period had a present age, and times across a change of the clocks had no offsets.

**Cause.** Each text was written for the owner, a live period and a metric without bands.

**Fix.** The heading names a token's tags, and a refused or empty token has its own state. Warnings come first in a cell. The chart falls back to
hours. **Cost:** none.

**Test.** `test_web_wording.py`. The rest were [fixed later](page-hides-and-miscounts.md).
