# A retirement or an edit took effect after its command had failed

**Found by** a model that tested the operator's tools.

**How it showed.**

| the operator | what followed |
| --- | --- |
| `grove retire` failed on full disks, and the gateway was repaired. | Once there was room it was retired, and 82 of 146 acknowledged readings went to `undelivered.csv`. |
| An edit that set a retention failed likewise, and the old file was applied again. | Once there was room the results were deleted. |
| Ctrl-C, 2 s into `grove retire`. | The gateway was retired 8 s later, and 33 of 53 readings were in no result. |

**Cause.** A change waits in the leader for room and for leases to be recalled, and nothing took it back. The listening before a retirement did not look at the connection.

**Fix.** A change is withdrawn when its request fails or its client hangs up. A retirement that waits is also withdrawn if its gateway shows life. One that is in the log
may still commit, which is why the answer says to send it again. A sensor's grace that ran out meanwhile no longer passes for the retirement's commit.

**Cost.** A change that has to wait for over 10 s is not made, where it came after the command's failure.

**Test.** `test_withdrawn_changes.py`
