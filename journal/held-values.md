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
the seal waits for it. The price was that a late change counted from the round in which it arrived.

A verdict for each repeat would be 40 lines a second for each sensor, so only a value's first reading has one.

**Cost.** One gateway held 24,000 sensors on 500 segments, after one report each, and kept 40 rounds/s final on 1.0 cores and
111 MB. That was one run of 10 s with a lateness of 3 s, at a load average near 20.

## Taking repeats back

**Problem.** That price was a loss. With a hold of three periods and a sender that flushes every 10 s, 12 of 50 acknowledged
readings were in no result: stale repeats had taken their rounds. Ends went by the device's clock too, so a queued will ended a
later value, and a will did not end a value from a clock that was ahead. And reports lay in a vector, so 400,000 lines, newest
first, stopped the gateway for 93 s.

`bench/holds/hold_designs.cpp`, last in 0.7.0, runs each option in simulated time, with the real classes: one sensor that reads each second,
rounds of 25 ms, a hold of 3 s, 30 minutes. Columns are the share of readings that are not in their own round, the share of
cells that had to be amended, and the mean wait from a round's end until its cell is first filled. A prompt sender scores 0 in
all three, except that it waits 292 s under the third design.

| design | flush every 10 s: lost, amended, wait | flush every 1 to 30 s |
| --- | --- | --- |
| Repeat by the clock, as 0.3.0 | 19.9%, none, 2.4 s | 13.1%, none, 7.3 s |
| Repeat behind a learned delay | 0.2%, none, 4.9 s | 0.8%, none, 10.0 s |
| Repeat after the lateness | 0, none, 292 s | 0, none, 292 s |
| Repeat by the clock, and amend | 0, 19.9%, 2.4 s | 0, 13.1%, 7.3 s |
| **Learned delay, and amend** | 0, 0.2%, 4.9 s | 0, 0.5%, 10.0 s |

A learned delay alone always loses the first flushes, and any flush that is later than usual. Only amending is both right and
fresh. The delay then cuts amendments 26 to 100 times, for 2.5 s more. That matters because amendments are supplements, which no
relay merges. It takes two surprises in a row, so that one backlog does not hold a sensor back, and it is not stored.

**The means** is a withdrawn partial in a supplement, which results subtract. A replacement is a withdrawal and an ordinary
reading in one log entry. A record of differences with an unchanged count was the first idea, but it cannot remove the repeats
after a late bad value, and it needs signed records. Traps:

- An amendment must not overtake its repeat, which travels in a row. It waits until that round's rows are answered.
- Summaries skipped a gain whose count was 0, which is just what a replacement is.
- A full round was sealed at once. One that holds a repeat now waits for the lateness, so held sensors become final later.
- Extremes cannot be subtracted. Such metrics first used the third design (0932b3b), and a reborn Sparkplug tag then showed
  nothing for five minutes. Now their repeats are supplements without extremes, and each is withdrawn and added again, with them,
  when its round is overdue. That is three unmerged readings for each cell. For 50 sensors at 40 rounds/s that is 606 B a round on
  their segment, against 36 B without extremes. Coding a supplement's equal rounds once took the log from 9 to 5 B a round, and relays send the same form.
  It still grows with the number of leases. Merging would need waves of extremes alone, in the codec, the relays and the results, and was not built.
- A true reading that has counted is never withdrawn, even for a newer one of its round, so `saved` keeps its meaning.
- The ledger cannot check that a withdrawn value was there. It trusts the lease's holder, as it does that a cell was empty.

**Order of arrival** and retries pull against each other: a retried flush with a bad value in its middle must not end the good
value after it, while a Sparkplug tag may go bad twice with the same old stamp. So a bad value is remembered, and its copy
ignored, only if it was stamped after the value that it ended.

`HeldValue` remains for `grove send`, whose rounds come in order, and for replaying spools of format 2.
