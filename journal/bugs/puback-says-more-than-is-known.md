# A PUBACK said more than the gateway knew

**Found by** the audit's `site` (seeds 9101 and 9102), and by a model that tested held values.

**How it showed.** A parked reading got 0x83, the code of a refusal, and counted later. A held value whose own round was closed got success, and a newer one then took all its rounds.

**Cause.** There were two answers for three cases. Only the lease, or the values that follow, can tell whether these count.

**Fix.** Both get 0x80, also when they come again. The audit now lets a reading count after that code, and never after 0x83.

**Not chosen.** Keeping the PUBACK back. They go in order, so one segment's outage would stop all others and overflow the broker's queue.

**Over HTTP** such a value got 204. That was thought unavoidable, since a refusal would keep out every state that changed before the lateness.
It is now [held, and gets no success](held-value-acknowledged-without-its-round.md).

**Test.** `test_a_value_that_is_kept_without_proof_gets_neither_success_nor_a_refusal`, `test_a_held_value_whose_own_round_is_closed_gets_no_success`
