# Damage to a flushed entry ended a lone replica

**Found by** a model that tested the replicas' disks.

**How it showed.** A bit flipped in an entry that the blocks and a checkpoint both covered. The replica refused to start, and after the override that
it advised it stopped at every start.

**Cause.** The way to the entry after a checkpoint led through earlier records. The repair did not know where the blocks end.

**Fix.** A read steps over damaged records that it was not asked for. A lone replica checks from the checkpoint that its blocks have reached, takes
one at every seal, and cuts its log past flushed damage. No override cuts below the blocks: if the checkpoint is lost too, it says that a backup is
needed and changes nothing. **Cost:** more checkpoints on a lone replica under heavy load.

**Test.** `DamagedLog.*`
