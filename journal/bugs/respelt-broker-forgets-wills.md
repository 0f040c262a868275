# Another address for the broker made wills end nothing

**Found by** a model that tested the inputs.

**How it showed.** After a restart with `localhost` for `127.0.0.1`, a dead device counted on.

**Cause.** The notes are filed by the broker's address.

**Fix.** A broker with no notes of held values' sources gets those of all that are gone. Moving the receipts too was undone: see `spare-broker-counts-twice`.

**Test.** `test_a_will_ends_a_hold_after_the_broker_is_respelt`
