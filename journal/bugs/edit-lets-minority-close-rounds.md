# An edit let a minority close rounds

**Found by** a model that tested files and clients.

**How it showed.** Two of five sensors sent from a clock 5 minutes fast, before and after an edit of their metric. Finality leapt, and
the other sensors' true readings were refused as late.

**Cause.** Retired ids counted towards "most of the campus", both for the present and for the pace by which a grace runs out.
The script passed before this fix, but only because `grove send` now doubts its own leaps. A source that vouches still did it.

**Fix.** From entry format 4 on, a retired id has no say in the present. It sets the pace only while it is still leased.
The simulator's auditor no longer lets retired ids make a round credible.

**Test.** `StraysTest.TheOldAndNewIdsOfAMinorityDoNotPassForMostSensors`. Only the simulator checks the pace.
