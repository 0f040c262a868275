# A retired gateway's late segment missed a restore

- **Found by** a model, as a tester.
- **How it showed.** A retired gateway returned just after a restore, while the relay of one of its two segments was down. The other segment's readings came back.
  Those of the late one ended in `undelivered.csv`, and the gateway took no readings until that relay was back.
- **Cause.** The ledger took a remnant only within the roll call, segment by segment, though the first report had proved that a copy was left. The gateway can report through another segment,
  but did so only after an answer that came 5 s later than the silent one's last. A retired gateway asks only once or twice.
- **Fix.** A report in one segment makes rounds wait for the journal's others that have had a lease. The gateway takes the other way after 5 s of silence, once any segment has answered.
- **Tests.** `Remnants.OnceItHasReturnedInOneSegmentRoundsWaitForItsOthers`, and `test_it_sends_that_segments_readings_through_another`.

**A removed segment,** which a model found as a tester. If it had been silent for 5 s, the gateway gave its leases up before the other way had answered, and listed nothing that the lost log had saved.
It now waits for that answer. With no other segment left, it lists all that its journal has of those leases. `test_so_it_does_if_an_edit_removes_the_silent_segment_first` shows the wait.
