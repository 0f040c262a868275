# A stated date format was ignored

**Found by** a model that tested the clients.

**How it showed.** Under `Date (MM.DD.YYYY)`, three days of March counted on the 3rd of May, June and July.

**Cause.** The format was recognised only to show that it named no zone.

**Fix.** A format in the title, in the row of units or above the header sets the order, unless `--dates` does. It holds only for dates with its own marks, since a spreadsheet writes dates anew and keeps the title.

**Cost.** None.

**Test.** `test_a_stated_date_format_is_used`.

**Then.** A model saw that initials such as `M.D.M.` passed for a format. One must now have a year (`test_initials_are_no_date_format`).

A model then gave two more leads, and both misdated rows:

- `JJ/MM/YY` was read with the year first. A J is now the day whenever the format ends in a year.
- `Firmware version: YY.MM.DD` above the header set the order. Such a line now does so only if all its words are about dates and formats.
  Ignoring the others would misdate rows too, so `grove send` stops and asks for `--dates` where one would change a date unseen
  (`test_a_format_that_may_be_of_something_else_dates_no_row`).
