# `grove apply` undid a retirement after a restore

- **Found by** a model, as a tester.
- **How it showed.** Rounds stopped again.
- **Cause.** The edit worked out the waits anew.
- **Fix.** Segments that were given up are kept for the history.
- **Cost.** None.
- **Test.** `GateTest.NoEditRenewsAWaitThatAPersonHasEnded`
