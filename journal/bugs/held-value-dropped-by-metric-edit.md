# An edit of a metric ended its holds

**Found by** a model that tested the gateway.

**How it showed.** Raising `max` silently ended every hold.

**Cause.** A hold passed to a new id only if both had the same steps.

**Fix.** The value is converted to the new metric's unit and resolution. One that is out of its range ends the hold.

**Test.** `tests/e2e/test_holds_through_changes.py`, `test_a_value_is_held_through_an_edit_of_its_metric`
