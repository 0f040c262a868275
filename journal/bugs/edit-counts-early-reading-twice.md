# An edit let an early reading count twice

**Found by** a model that tested the core.

**How it showed.** A reading was saved far ahead of the clock. After an edit, the same sensor was saved in that round again.

**Cause.** A new id began at the present. Only a gateway's lease inherited the former id's frontier and far readings.

**Fix.** From entry format 5 on, the first lease of a new id does so for every source. A sensor that stood far ahead is then
brought back as usual, with the rounds of its readings closed to it.

**Test.** `test_a_reading_ahead_of_the_clock_keeps_its_round`
