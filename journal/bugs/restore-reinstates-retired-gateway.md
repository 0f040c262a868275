# A restore put a retired gateway back in charge

**Found by** the audit's `site`, in both of two runs (seeds 9101 and 9102).

**How it showed.** A gateway was retired while its first segment was cut off, and a restore brought that lease back. The successor yielded
to it, and wrote its parked readings to `undelivered.csv`. No reading that had got success was lost.

**Cause.** Of two gateways that split their segments, the one with the first segment won.

**Fix.** One that has just lost a segment to its rival does not claim that back, and yields. After 20 s the order decides as before, in
case each has lost one. If the retired gateway stays away, nothing knows of the retirement, and the operator repeats it.

**Test.** `test_the_retired_gateway_yields_to_its_successor`
