# A second untimed retry counted twice after a retirement

- **Found by** a model, as a tester.
- **How it showed.** A gateway stored two writes of one sensor without timestamps, lost both answers, and was retired. Its successor refused the first retry, and counted the second again.
- **Cause.** The successor doubted only the values of a sensor's first write.
- **What cannot be told.** The second write at the successor looks the same whether it is a retry or a new reading, and only the lost journal knew.
- **Fix.** The safe side: it refuses all of the sensor's untimed writes for 5 minutes from the first, which is longer than InfluxDB's clients retry. The time runs from that write, since a writer may return late.
- **Not built.** A gateway could take no second untimed write while an answer is in doubt. That turns writers away at each failover, and not only after a retirement.
- **Tests.** `test_two_retries_count_once_after_a_retirement`, and `UnansweredWritesTest.AnOrphansNextWriteIsInDoubtUntilItHasHadItsAnswer`.

**A regression,** which a model found as a tester. A restore that repeated the retirement noted the doubt anew, and the successor's replayed lease did not clear it. So the sensor's next move cost 5 minutes too.
A replayed lease now clears the notes of journals that were retired before it. `Remnants.OnlyItsSuccessorDoubtsItsUnansweredWrites` shows it.
