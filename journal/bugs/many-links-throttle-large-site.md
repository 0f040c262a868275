# Many idle links throttled a large site

**Found by** a model that tested the fix for overflows.

**How it showed.** Beside 1,000 idle links to the collector, a site of 2,000 series fell from 248 to 25 rounds a second.

**Cause.** That fix gave every link an equal share of its parent's memory. I had taken such a campus for rare.

**Fix.** A link gets its share of the load below its parent, if that is more. **Cost:** a node's links can bring up to twice 128 MiB.

**Test.** `Orders.GiveALargeSiteAmongManySmallOnesALargeShare`
