# The page polls, and its map is a disc

**Polling, not the event stream.** A stream grows with the rate: 840 series at 3,900 rounds/s is 3 million rows a second.
The page asks for the newest round and 60 exact windows once a second. With the page open on one follower and not on the
other, over the same 10 s on a busy 32-core machine, one run each:

| campus | rounds/s at the end | with the page | without |
| --- | --- | --- | --- |
| kestrel-floors | 2,000 | 10.3% of a core | 9.2% |
| kestrel, untidy load | 990 | 6.6% | 5.5% |

In the first run the chart was fetched only 3 times in 14 s, since the page rested ten times as long as its last answer
took and one had been slow. It now rests by the quicker of the last two.

**The map** is a radial tree of the quickest stated paths, with every branch that has sensors stretched to the rim. It is
deterministic, does not move when the plan changes, and gives 420 floors the whole circumference. A force layout was not
built. Screenshots of five campuses led to these changes:

- Spare distribution relays were drawn among the floors. They now stay beside their siblings.
- With 1% of sensors dead, equal rings covered the rim. A ring now grows with the silent share.
- The rim was labelled by whichever tag gave most sectors, which on grids was a scattered tenant tag. A tag must now
  form nearly unbroken sectors.

Trees and rings read well. Long chains crowd along a spiral and need the zoom.

**Charts** are about 70 lines of canvas code, so the program needs no chart library.

**A hung replica** was noticed 1.5 s into a request, which began 1 s after the last answer. On a busy machine the second timer
started late by as much as the first had been. One timer now runs for 2.5 s from the last answer. The test sets a timer of
3 s at the same moment, and a browser runs the two in order however late it is.

**Screenshots** at 1280 by 800 and on a phone showed what no test had: a sensor's value broken in the middle of its digits, a
filter three letters wide, cut titles, and "dist0a: down" where only the link to it was.
