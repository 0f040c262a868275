# A retirement just after a restore cost the next gateway's late readings

**Found by** the gateway simulator, and traced by a model. It has not been seen on real processes.

**How it showed.** A backup had the lease of a gateway that then handed over. After the restore the operator retired that lease, before the successor had asked for its own.
The successor's acknowledged readings of rounds from before the backup went to `undelivered.csv`.

**Cause.** A lease that replaces a lost one got the open rounds only of a lease that still stood.

**Fix.** While rounds wait for the roll call, it also gets those that the sensors' last lease had not sealed when it ended.

**Left.** Held values of those rounds, since the leader may have put the retired lease's repeats into the extremes by then.

**Test.** `RestoreTest.ALostLeaseGetsTheOpenRoundsOfARestoredOneThatWasRetiredInTheRollCall`
