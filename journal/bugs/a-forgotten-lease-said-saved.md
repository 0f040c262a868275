# A lease that was just forgotten said `saved`

**Found by** a model, as a tester.

**How it showed.** A job that ran again after two days heard `saved` for 20 readings that were in no result.

**Cause.** Its own request's entry forgot the lease after the grant was made, so the answer named no earlier run.

**Fix.** Such an answer gives all passed rounds to an unknown run.

**Cost.** None.

**Test.** `test_restarted_sender_verdicts.py`: `test_other_values_are_not_saved_by_a_lease_that_their_request_forgets`
