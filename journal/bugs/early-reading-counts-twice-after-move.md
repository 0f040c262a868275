# An early reading counted twice after a move

- **Found by** a model, as a tester.
- **How it showed.** One reading of 7 gave count 2 and sum 14.
- **Cause.** Its round was kept under the old id, and only a first offer looked there.
- **Fix.** Every seat and lease takes such rounds from all ids of its sensor.
- **Cost.** None.
- **Test.** `PresentTest.AnEarlyReadingsRoundIsTakenInEveryLaterSeatOfItsSensor`
