# Busy senders starve held values

**Found by** seed 728832 of `grove-sim-gateway`. It was not tried on real processes.

**How it showed.** After a freeze, 752 held values waited in a small spool for good. The spool stayed full, senders were turned away, and nothing was sealed.

**Cause.** Held values became readings only while their lease had fewer unanswered readings than half its share of the spool, or 65,536. Other senders' readings counted
towards that. If those were always more, the held values never had a turn, though the collector was answering all the time.

**Fix.** Held values also get half of the room that answers make. They add nothing while nothing is answered, so an outage costs the spool no more than before,
but for one turn of at most 32,768 readings.

**Test.** `HeldValuesGetHalfOfWhatIsAnsweredThoughSendersLeaveNoRoomFree`, and the seed.
