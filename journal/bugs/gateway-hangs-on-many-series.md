# A gateway's start was quadratic in its series

**Found by** a model that tested limits and permissions.

**How it showed.** With 400,000 series it did not serve within 45 s.

**Cause.** `Source::start_of` walked the grant's runs for each sensor. A binding client did the same.

**Fix.** It bisects them. That gateway now serves after 2 s.

**Test.** `test_a_gateways_start_costs_little_more_for_many_series`
