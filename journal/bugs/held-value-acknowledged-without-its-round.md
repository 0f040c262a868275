# A held value got 204 without a round of its own

- **Found by** models that tested the core, and by the gateway simulator as seed 727689.
- **Showed as** an acknowledged value in no result. It was older than the lateness, or from just before a lease's start, and the next value took the first open round.
  In the seed, a value that was refused instead left the open rounds after it empty.
- **Cause.** [The earlier rule](closed-empty-round-acknowledged.md) refused such values and dropped them. So it had to spare those that a sensor could not do without.
- **Fix.** The answer and the hold are separate, as they are for a broker. Such a value is held, and gets no success. It leaves no proof for a retry either.
  The same goes for a cell that an earlier source took by leaping ahead.
- **Cost.** A writer hears 400, with `dropped=0`, for a value that may well count.
- **Left.** Of two held values in one round only one can stand, and both are acknowledged. That is the documented meaning of a hold.
- **Tests.** `AValueFromJustBeforeTheOpenRoundsIsHeldAndGetsNoSuccess`, `AValueOlderThanTheLatenessGetsNoSuccessUnlessItIsARetry` and
  `test_held_values_from_just_before_a_start_count_or_get_no_success`, which failed before.
