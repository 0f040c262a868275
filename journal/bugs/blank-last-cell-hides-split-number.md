# Half of a number was saved if its row ended in a blank cell

**Found by** a model that tested the connectors.

**How it showed.** Under `round,hall,attic`, the row `1,21,5,` saved 21 and 5, where it meant 21,5 and nothing.

**Cause.** Blank cells past the header were passed over, for files whose rows all end in a separator.

**Fix.** Such a row stops `grove send` if other rows have fewer cells and a comma may have split a number.

**Test.** `test_what_is_not_used_stops_the_file`
