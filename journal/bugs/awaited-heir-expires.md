# A silent heir was forgotten

**Found by** a model that reviewed the code.

**How it showed.** A gateway waited for a moved sensor, acknowledged a reading, and was stopped for over 10 minutes. When its standby
withdrew, the round became final without that reading.

**Cause.** The heir stood in the line of standbys, which forgets the silent. With the line empty, the bequeathed lease was released.

**Fix.** From format 4 on, a lease with an heir stays until that comes, withdraws or is retired.

**Cost.** Rounds wait for such a gateway, as they do for any other that is stopped.

**Test.** `RestoreTest.ASilentHeirIsAwaitedUntilItComesOrWithdraws`
