# `grove status` founded a second log

- **Found by** a model, as a tester.
- **How it showed.** On replaced machines, 26 of 26 readings went to a log that the restore discarded.
- **Cause.** It used up the founder's mark of a directory whose copy had founded the first.
- **Fix.** It only prints a hint.
- **Cost.** An install without `grove install --dir` needs `grove found`.
- **Test.** `test_the_status_founds_nothing`
