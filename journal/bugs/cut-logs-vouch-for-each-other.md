# Two logs that were cut vouched for each other

**Found by** a model that tested the replicas' disks.

**How it showed.** One replica was away, and the others each had a flipped bit. All three went on by themselves, and 537 saved readings became 394.

**Cause.** A start cut the log at the damage and forgot that it had. The restart rule took only an empty log for a loss.

**Fix.** Before it cuts, a start writes into `state` how far the log went, by the last sound record after the damage. Such a log counts like an empty
one until some replica shows a log that long. To count it as empty always would be simpler, but one flipped bit in a power cut would then need a
person. To mend the two logs from each other needs proof that the entries are the same before any is known to be committed, which I did not try.
**Cost:** in this case the replicas wait for `grove override`, which gives up what was cut from both.

**Test.** `FailingDisks.LogsThatWereCutWaitForTheOperator`, `DamagedLog.RemembersHowLongItWasThoughThatWasNotNoted`
