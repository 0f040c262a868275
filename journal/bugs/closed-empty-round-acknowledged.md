# Held values for closed, empty rounds got success

- **Found by** a model that tested the fix of [late held values after an edit](new-id-leaves-former-repeats.md).
- **Showed as** ten values from before an edit of a sensor's tag and range. All got 204, and nine were in no result.
- **Cause.** That fix refused a value only if its closed round had a repeat. Otherwise it stood for the open rounds, until the next request took those.
- **Fix.** Over HTTP, a value is refused if its round is within the lateness, and before the start of a renumbered sensor or of one that starts ahead of the clock.
- **Not taken.** Refusing it from a broker too. The device would not hear of it, and the newest value, which does count, would be lost with the others.
- **Test.** `test_a_value_is_refused_if_an_edit_has_closed_its_empty_round`.
- **Again.** Another model showed the same after a gateway's exit, a retirement, or for an added sensor. The rule now covers every round within the lateness
  that is before the sensor's start, or sealed without a value. Such a value is not held either. `test_closed_rounds.py` failed before.
- **Replaced.** That refusal had exceptions, and [one rule](held-value-acknowledged-without-its-round.md) has taken its place.
