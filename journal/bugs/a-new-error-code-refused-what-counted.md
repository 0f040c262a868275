# A new error code refused what had counted

**Found by** a model, as a tester.

**How it showed.** After an edit and a restart, 20 counted readings were `refused:error_code`, and their 40 neighbours unknown.

**Cause.** Values were refused by the newest codes before anybody asked whether the round was a repeat.

**Fix.** A restart keeps such a value until its round is settled, and compares the earlier run's digest with the row both with and without it.
A row with an old and a new code first matched neither way. Now each choice among its codes is tried: among up to 10 sensors, or else 10 values.

A value that an edit has taken off the codes is tried both ways too, by the campus's former codes. A round with only codes was passed with no digest, which looks like a lost record.
It now gets that of an empty row, but only once it is passed: an earlier entry would also match a row that later got a reading.

**Cost.** If none matches, the row is `unknown:expired`. A C++ program that drops what `parse()` refuses gets no help.

**Test.** `test_restarted_sender_verdicts.py`: `test_a_value_that_has_become_an_error_code`, `test_a_row_with_an_old_and_a_new_error_code`, `test_a_row_with_only_an_error_code`, `test_a_value_that_is_no_error_code_any_more`
