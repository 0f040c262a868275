# Wills notes of earlier releases

**Found by** the project's lead, a model, reading the changes since 0.4.0.

**How it showed.** Notes of wills named sensors by name, where 0.3.0 and 0.4.0 stored ids. And their sessions' notes do not say whether the broker tells of its starts, so an upgrade would have ended every Sparkplug birth.

**Cause.** The notes changed with no migration.

**Fix.** A mark that no id can be stands before each name, and ids are looked up in the campus. For the one absence of an upgrade, a broker that counts its packet ids up is taken to tell of its starts.

**Test.** `WillsTest.NotesThatNameSensorsByIdOpenBesideNewOnes`. A gateway of 0.4.0 was also restarted as this one, and handed over to it, with a will, a birth at QoS 1 and a backlog: nothing was lost.
