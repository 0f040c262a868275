# Grace ran while most senders were gone beside a live one

- **Found by** a model that tested the core.
- **Showed as** 226 readings of a backlog refused as late, after four of six sensors' senders had been paused.
- **Cause.** A relay told only which segments had a source, so one session made all of a segment's sensors count as present.
- **Fix.** It tells how many sensors have a leased source that answers.
- **Cost.** A number for each segment in `SegmentNews`, which now also goes when that changes.
- **Test.** `test_no_grace_runs_while_most_are_gone_beside_a_live_sender`, which failed before.
