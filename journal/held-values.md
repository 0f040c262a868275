# Holding values

**Problem.** With rooms at 30, 20 and 20 °C, a minute's mean was 28.57 or 20.00, depending on which room reported most often.
The options below were weighed on paper.

| option | why not |
| --- | --- |
| Hold in the collector | Relays add sensors up, so it never sees one sensor's value. |
| Write a value into all its rounds on arrival | A filled cell cannot change, and the next value would have to change it. An hour's hold is 144,000 cells. |
| Fill rounds when they are sealed | Every late value would land exactly, but held sensors would show five minutes late. |
| Fill rounds by the clock, whatever is happening | An outage fills the spool with repeats, and a restart repeats the old value over a broker's backlog. |

**Chosen:** `HeldValue` keeps a sensor's reports, and yields readings as rounds end. They enter the spool like any others, so
exactly-once needed nothing new: a repeat can only fill an empty cell. Filling pauses for a backlog and for the collector, and
the seal waits for it. The price is that a late change counts from the round in which it arrives.

A verdict for each repeat would be 40 lines a second for each sensor, so only a value's first reading has one.

**Cost.** One gateway held 24,000 sensors on 500 segments, after one report each, and kept 40 rounds/s final on 1.0 cores and
111 MB. That was one run of 10 s with a lateness of 3 s, at a load average near 20.
