# A handover after a restore waited silently

- **Found by** a model that followed a lead on couriers.
- **Showed as** a gateway that did not exit at SIGUSR1, with nothing in its log.
- **Cause.** It must deliver first, and the restored collector waited for `grove retire --unheard`. The wait is right.
- **Fix.** Its log names that command.
- **Test.** `test_leaving_after_restore.py`
