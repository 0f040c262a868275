# An upgrade spread one replica's missing archive

**Found by** a model, as a tester.

**How it showed.** One replica of 0.7.0 lacked `archive.sqlite`. After the upgrade it served 0 of 6,000 final readings, and so did the peers that copied it.

**Cause.** The converter made a gap into a horizon, and a replica that was behind installed any peer's manifest.

**Fix.** A replica with a gap reads the minutes from a peer's converted blocks, and a lone one stops: see [the decision](../converting-format-8.md#a-gap-in-the-archive). No replica takes blocks that go less far back than its own, unless retention explains it.

**Cost.** A gap that all replicas have needs `--accept-gaps`. A replica that was away while a retention of hours was in force and then ended waits for a person.

**Test.** `test_upgrade_troubles.py`: the first three. `TakerOfFlushed.KeepsItsBlocksFromAGiverThatLacksOlderResults`
