# A retirement soon after the upgrade left repeats out of min and max

**Found by** a model that tested the operator's tools.

**How it showed.** All was upgraded from 0.5.0, and the gateway was lost and retired within its lateness. 23 final rows from before the upgrade had mean 455 and max 10. None has now.

**Cause.** 0.5.0 logged a repeat only in the sums. Its value was in the gateway's spool alone, until the gateway confirmed it at the seal or at a goodbye.

**Fix.** An upgraded gateway withdraws those repeats and sends them again, so that the collector knows their values. To confirm them instead would have stopped late values from replacing them.

**Cost.** Each is sent twice more, and again at each restart until its round is sealed. Provisional results lack it for about a round trip.

**No fix is possible** once the value is in no spool. That is so for a gateway that is lost before it has run this release. It is also so for the open rounds of a backup
that 0.5.0 made, if the gateway has sealed them since, which another model showed with a restore after an edit: 10 final rows had a count and no `min`. The log has only their sums
over several sensors, and does not even say which rounds have such repeats among their readings.

**Test.** `HoldKeeperTest.RepeatsThatTheCollectorCannotConfirmAreSentAgainOnceAndStayAmendable` and `SupplementQueue.ARepeatThatIsSentAgainFollowsItsWithdrawal`. The whole case needs the programs of 0.5.0.
