# An edit of a tag repeated complete rows

**Found by** a model that tested the store and its queries.

**How it showed.** A floor changed hands, and a stream by tenant counted 168 readings of 144.

**Cause.** A group's position is kept under its first series, which the edit moved.

**Fix.** The stream ends and says why, and its id is refused, since it has a check of the grouping. Positions for each series would not do: two groups
may stand at different rounds when a series moves between them. **Cost:** the reader starts again from a round.

**Test.** `test_a_stream_of_complete_rows_ends_when_its_groups_change`
