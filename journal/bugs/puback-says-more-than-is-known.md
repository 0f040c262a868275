# A PUBACK said more than the gateway knew

**Found by** the audit's `site` (seeds 9101 and 9102), and by a model that tested held values.

**How it showed.** A parked reading got 0x83, the code of a refusal, and counted later. A held value whose own round was closed got success, and a newer one then took all its rounds.

**Cause.** There were two answers for three cases. Only the lease, or the values that follow, can tell whether these count.

**Fix.** Both get 0x80, also when they come again. The audit now lets a reading count after that code, and never after 0x83.

**Not chosen.** Keeping the PUBACK back. They go in order, so one segment's outage would stop all others and overflow the broker's queue.

**Left.** Over HTTP, a held value that is older than the lateness gets 204. Take a value from 10 minutes ago. If nothing follows, it is the sensor's state and must count.
If one from 9 minutes ago follows, that has all the open rounds. The first answer is due before the two differ, and HTTP senders know only "taken" and "dropped".
To refuse it would keep out every state that changed before the lateness. The results are right in both cases, and so is the verdict.
`test_a_held_value_past_the_lateness_gets_204_only_if_it_counts` is expected to fail.

**Test.** `test_a_value_that_is_kept_without_proof_gets_neither_success_nor_a_refusal`, `test_a_held_value_whose_own_round_is_closed_gets_no_success`
