# After an election, one site's detour slowed all

**Found by** a model that tested the relays.

**How it showed.** One site went by a thin backup. After a restart of the leader, four healthy sites fell from 40 to 14 rounds a second.

**Cause.** Whether a failure explains a queue was decided only with the orders, and a new leader gives those before it has planned the whole campus.

**Fix.** The leader looks again when that plan arrives, and gives new orders. **Cost:** one more survey in that case.

**Test.** `test_a_detour_slows_no_other_site_after_an_election`
