# One early reading stopped a handover

- **Found by** a model that tested the core.
- **Showed as** 54 s in which nobody served, after a reading that was 55 s ahead.
- **Cause.** A lease that leaves sent early rows at once only for a move.
- **Fix.** It always does.
- **Cost.** Its successor uses supplements until the clock reaches those rows.
- **Test.** `test_an_early_reading_holds_up_no_handover`, which failed before.
