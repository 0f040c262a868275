# A handover after an edit lost the births

**Found by** a model that tested histories of requests.

**How it showed.** A Sparkplug change was refused, and the old value was held on.

**Cause.** The notes went with one segment, which the edit had emptied.

**Fix.** It passes since [one estate and parking](../one-estate.md).

**Test.** `test_births_reach_a_successor`
