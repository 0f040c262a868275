# Between two leases, held values got success for rounds that they could not take

**Found by** a model that tested the core.

**How it showed.** After a restore an heir waited for `grove apply`. Twenty held values got 204, and their final rounds kept the backup's repeats.

**Cause.** Only a serving lease checked whether a held value's round was closed. A deferred value skipped the check, and so did its replay.

**Fix.** It gets the same checks before it is deferred.

**Test.** `HeldAdmissionTest.ARepeatThatStandsRefusesAValueBetweenTwoLeasesToo`
