# Complete rows stopped being complete after a move

- **Found by** a model that tested the core.
- **Showed as** 154 rows that lost `complete` when a sensor with two earlier ids moved to a gateway with a longer lateness. None gained a reading.
- **Cause.** A former id's rounds counted as open from the newest lease's seal, though the lease of an id in between had sealed them.
- **Fix.** Each ended lease's seal holds for all later ids.
- **Test.** `tests/e2e/test_complete_rows_stay.py`.
