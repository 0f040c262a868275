# A damaged record stopped retention for good

**Found by** a model that tested the core.

**How it showed.** The replica asked for a record that its peers had dropped. Its log grew without end, and `window=all` gave 500.

**Cause.** Rounds were dropped only once archived, which needed that record. A replay that met it could not go on either.

**Fix.** Rounds of a damaged chapter are dropped when they are due, and the gap in the archive is filled from the peers. A peer now says when it has dropped a record, and a replay then goes on from the next checkpoint. A read that meets damage gets 503.

**Test.** `Damage.ThatNobodyMendsIsDroppedWhenDueAndItsMinutesAreCopied`, `ThreeReplicas.ReplayPastADamagedEntryThatTheOthersHaveDropped`
