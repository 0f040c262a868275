# One failed read left a replica with wrong entries

**Found by** a model that tested the replicas' disks.

**How it showed.** A deposed leader could not read its log once. It answered 503, and after a restart gave 660 to 844 of 1,000 final rounds wrongly.

**Cause.** Raft's core had taken the new leader's entries when the disk failed to drop the old ones. The error was of the type that a peer's bad bytes
cause, so the transport only dropped the connection.

**Fix.** The link already deals with a peer's bytes, so any such error that leaves `Consensus::on_bytes` now stops the replica. A crash while a peer's
checkpoint replaced the log could leave wrong entries too, so a start drops a checkpoint that its log contradicts. **Cost:** a passing read error at
that moment costs a restart.

**Test.** `FailingDisks.AReplicaThatCannotDropItsEntriesStops`, `DamagedLog.TakesNoCheckpointOfAnotherLogForItsOwn`
