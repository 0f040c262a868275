# An open connection outlived its authority

**Found by** a model that tested the guards.

**How it showed.** A source whose certificate had a high generation went on saving readings after `grove rotate --authority`.

**Cause.** A reload compared only generations.

**Fix.** Every open connection, and every handshake that began earlier, is verified against the newest authority.

**Test.** `test_an_open_connection_does_not_outlive_its_authority`
