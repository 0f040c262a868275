# A retired gateway's late segment missed a restore

- **Found by** a model, as a tester.
- **How it showed.** A retired gateway returned just after a restore, while the relay of one of its two segments was down. The other segment's readings came back.
  Those of the late one ended in `undelivered.csv`, and the gateway took no readings until that relay was back.
- **Cause.** The ledger took a remnant only within the roll call, segment by segment, though the first report had proved that a copy was left. The gateway can report through another segment,
  but did so only after an answer that came 5 s later than the silent one's last. A retired gateway asks only once or twice.
- **Fix.** A report in one segment makes rounds wait for the journal's others that have had a lease. The gateway takes the other way after 5 s of silence, once any segment has answered.
- **Tests.** `Remnants.OnceItHasReturnedInOneSegmentRoundsWaitForItsOthers`, and `test_it_sends_that_segments_readings_through_another`.
