# Rounds did not wait for a gateway behind a relay that the backup lacked

**Found by** a model that tested the operator's tools.

**How it showed.** `grove apply` came 45 s after a restore, and 51 of 97 readings that got 204 were in no final result.

**Cause.** Rounds waited for the edit only once a gateway had said that it needed one, and this one had no way to the collector.

**Fix.** The leader compares the restored campus with the one in its own bundle. If that has other relays or links, rounds wait.

**Cost.** After such a restore they wait for `grove apply` even where there is no gateway. A replica knows only once [its bundle is installed](far-relay-leaves-replicas-bundles.md).

**Test.** `test_rounds_wait_for_the_edit_that_added_a_gateways_relay`
