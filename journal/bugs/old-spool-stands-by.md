# An old copy of a spool stood by for ever

**Found by** a model that read the code.

**How it showed.** The copy was put back after an edit. Its gateway waited behind the lease that the newer spool had taken, and rounds waited too.
Its `undelivered.csv` could list readings that had counted.

**Cause.** The gateway treated every end of its lease like a retirement.

**Fix.** The collector does tell a goodbye from a retirement, and a spool records that it is leaving before any goodbye. So if the lease has said goodbye in
a log that was never restored, and the spool has no such record, it is an old copy. The gateway stops with the usual message, before it gives any verdict.

**Cost.** None known.

**Left.** The collector forgets a lease a day after its goodbye. An older copy looks like the spool of a gateway that was retired long ago, and still stands by.
So does any after a restore. A first version also stopped in later histories, and the simulator showed a retired gateway that was stopped wrongly: it had
compared its spool before its successor ended the restored lease.

**Test.** `test_an_old_copy_of_a_spool_stops_its_gateway`, which failed before.
`test_known_issues_spools.py` shows the case after a restore, and is expected to fail.
