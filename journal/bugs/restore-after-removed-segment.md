# A restore lost the readings of a removed segment

- **Found by** a model, as a tester.
- **How it showed.** `grove apply` was refused, or rounds became final without 40 of 40 readings. After an override the journal was never trimmed again.
- **Cause.** A journal spoke for a segment only through that segment's relays.
- **Fix.** In a later history it speaks for it through another segment. The leader allows that for leases of earlier histories, in a segment where the journal wants nothing.
- **Cost.** A connection for each such segment.
- **Test.** `test_its_readings_count_again`
- **Left.** A gateway that still has a replaced key of a former segment keeps trying that key.
