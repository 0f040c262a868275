# A repeated retirement hit the standby

**Found by** a model that tested the operator's tools.

**How it showed.** One `grove retire` lost its answer, was sent again, and gave up what the standby had acknowledged.

**Cause.** The request named sensors, and no lease.

**Fix.** The command first asks which leases have the sensors, and names those. Any other is spared. A request over HTTP without `leases`
is still not safe to repeat.

**Test.** `test_a_retirement_that_is_sent_again_spares_the_standby`
