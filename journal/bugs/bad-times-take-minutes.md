# Bad times kept a request from its answer

**Found by** a model that tested limits and permissions.

**How it showed.** 16 MiB of lines with bad times took 25 s, and with bad dates longer.

**Cause.** A text that is no time was tried against each of 170 formats.

**Fix.** Only formats with the text's marks are tried.

**Tried.** The lead that devices' zone names leak memory did not show: 340,000 unknown names left a gateway at 37 MB. The fix of `unknown-time-zones-fill-memory` covers it.

**Test.** `test_a_bad_time_costs_about_as_much_as_a_good_one`
