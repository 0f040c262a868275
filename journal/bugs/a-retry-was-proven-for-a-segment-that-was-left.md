# A retry got success for a reading that a restore had taken away

**Found by** the gateway simulator, as seed 47769 of 70e83b3, and traced by a model.

**How it showed.** A broker sent a message again after a restore and got a good PUBACK, but its reading was in no result.

**Cause.** A gateway forgets its proofs of retries when one of its leases is lost or behind. The reading had been delivered after the backup, under the lease of a
segment that the gateway had then left. Its other lease had lost nothing, so the proofs stayed.

**Fix.** When a lease meets a new history, the gateway also forgets the proofs if it has left any segment before, or has no lease that binds there.

**Cost.** Such a gateway refuses retries from before the restore as duplicates, even if the backup has them.

**Test.** `AdmissionTest.NoRetryIsProvenAfterARestoreThatMayHaveUndoneALeaseThatIsGivenUp`
