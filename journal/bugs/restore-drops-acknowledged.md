# A restore dropped spooled readings

**Found by** a model that tested histories of requests.

**How it showed.** 20 of 60 acknowledged readings were in no result.

**Cause.** The new lease started without the open rounds.

**Fix.** It passes since [restores begin a new history](../restores.md).

**Test.** `test_a_gateway_goes_on_from_a_restored_collector`
