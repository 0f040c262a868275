# A gateway's revoked token came back

**Found by** a model that tested tokens and guards.

**How it showed.** It worked again after its segment was renamed, or after a restore.

**Cause.** The key of a removed segment never counted as replaced, and only the log knew of the rotation.

**Fix.** A replaced key stays so when its segment goes. The campus of the replica's own bundle counts too. A token with no segment left reads nothing.
**Cost:** none.

**Test.** `SiteScope.StaysRevokedThroughARemovalAndARestore`
