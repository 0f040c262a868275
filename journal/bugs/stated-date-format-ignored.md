# A stated date format was ignored

**Found by** a model that tested the clients.

**How it showed.** Under `Date (MM.DD.YYYY)`, three days of March counted on the 3rd of May, June and July.

**Cause.** The format was recognised only to show that it named no zone.

**Fix.** A format in the title, in the row of units or above the header sets the order, unless `--dates` does. It holds only for dates with its own marks, since a spreadsheet writes dates anew and keeps the title.

**Cost.** None.

**Test.** `test_a_stated_date_format_is_used`.

**Then.** A model saw that initials such as `M.D.M.` passed for a format. One must now have a year (`test_initials_are_no_date_format`).
