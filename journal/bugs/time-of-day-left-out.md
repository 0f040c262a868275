# Rows were saved at midnight though a column had their time of day

**Found by** a model that tested the connectors.

**How it showed.** Under `Date,Start Time` or `date,ts`, a row of 14:30 was `saved` at 00:00. So was one with a blank `Time`. `02:30` beside `PM` was saved at night.

**Cause.** Nothing compared a bare date with the cells that were left out, as is done for units and zones.

**Fix.** While all times are midnights, the command stops at a cell that may be a time of day. In any language and form, that includes one that differs
between a sensor's rows of one date. It also stops at an `AM` or `PM` that contradicts the time. A blank time of day is `refused:bad_time`.

**Cost.** A daily file with a column such as `sunrise` needs `--time-column date`.

**Test.** `test_what_is_not_used_stops_the_file`, `test_a_blank_time_of_day_is_not_midnight`

The same tester found that `Time,hall,Time.1,attic` saved attic's values at hall's times. The command now stops at such a column too.
