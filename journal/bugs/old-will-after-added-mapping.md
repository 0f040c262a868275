# An added mapping made an old will end a newer hold

**Found by** a model that tested the inputs.

**How it showed.** After a restart with one more `--mapping`, a living device's held value was missing.

**Cause.** Any change of the filters made every retained will news.

**Fix.** A will is old if one filter that matches it was subscribed throughout.

**Test.** `test_an_old_will_spares_a_newer_hold`
