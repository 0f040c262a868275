# A reading from a wrong clock blocks edits

- **Found by** a model that checked histories (`wrong_clock_blocks_edit`, K18).
- **Showed as** a gateway that followed no edit for an hour, after one reading had been taken while clocks were an hour ahead.
- **Cause.** A lease did not leave while it had a row that it could not send soon.
- **Fix.** It leaves, and sends such rows at once. Its heir reopens the empty cells, also for new ids, and uses supplements until the clock
  reaches those rows.
  A held reading draws repeats into future rounds, which [a new id can amend](new-id-leaves-former-repeats.md).
- **Test.** `test_a_reading_from_a_wrong_clock_blocks_no_edit`. All four cases failed before.
