# The store's upkeep raced with tests that count reads

**Found** by CI, under ThreadSanitizer: `ScatteredRounds.AnOldViewHasNothingOfWhatOtherReadersAddedSince` counted 210 entries read, where 183 are allowed.
It had passed in every run before.

**Cause.** The test was wrong. `LoggedCampus` counts every read of its log, and the store's own thread reads the log once a second. The test takes 0.1 s, but over
1 s under the sanitizer, so the thread's first turn could fall into the counted part. With a period of 2 ms it fails every time, and so does
`Folding.LeavesOnlyTheOpenChapterToBeReadFromTheLog`.

**Fix.** The period is an argument of the store, and unit tests run the upkeep only by calling `keep_up`. No limit has changed.

**Test.** `ScatteredRoundsUnderUpkeep` has the thread run every 2 ms beside a writer and readers, and checks the results, which the sanitizer used to get by chance.
