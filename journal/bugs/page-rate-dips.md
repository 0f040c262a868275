# The rate dipped while rounds waited for a source

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** "Rate now" fell after a kill, though the other sources kept their pace.

**Cause.** It counted the rounds that became final, or those that the clock had just passed. Sources that keep another pace than the clock gave neither.

**Fix.** It also counts the rounds with readings that the campus has newly reached.

**Test.** `test_the_rate_holds_when_one_source_is_gone`
