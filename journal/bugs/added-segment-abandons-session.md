# Added segment abandons session

**Found by** a model that tested the connectors.

**How it showed.** The broker's queue was abandoned without a word.

**Cause.** The default client id names the segments.

**Fix.** A spool keeps its id while that shares a segment with the default, and bequeaths it. Otherwise it warns. **Left:** a standby that follows a retirement inherits nothing, and uses the default.

**Test.** `test_a_spool_keeps_its_session_when_the_default_client_id_changes`
