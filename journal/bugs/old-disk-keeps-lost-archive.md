# A disk from before a restore served the lost history's minutes

**Found by** a model that tested the operator's tools.

**How it showed.** Under a retention, a replica that came back with a disk from before a restore gave a final minute a count of 1,682, where the others said 862.

**Cause.** Only an Append checked that a follower's committed entries are the leader's. A checkpoint replaced the log unchecked, and the archive outlives the log.

**Fix.** A replica whose log ends in an earlier history takes no checkpoint. It stops and asks for an empty directory, as it does at an Append.

**Cost.** One that was only away through an override, for longer than the retention, stops too.

**Test.** `ThreeReplicas.PutNoCheckpointOverTheLogOfAnEarlierHistory`
