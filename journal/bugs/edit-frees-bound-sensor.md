# An edit freed a bound sensor

**Found by** a model that tested the core.

**How it showed.** After a range was widened, two binding senders of one sensor both heard `saved`, and 20 of 20 final rows
counted it twice.

**Cause.** Only a gateway's request was checked against the leases of a sensor's former ids.

**Fix.** From entry format 5 on, any other request is `held` while a binding lease may still take readings under a former id of
one of its sensors. The other way round, a gateway that comes with a retired id after a restore fences an ordinary source of the
later id.

**Cost.** A new source of such a sensor waits, or is refused, until the old lease has ended.

**Test.** `test_a_binding_lease_excludes_others_after_an_edit`. The simulator starts no second binding source for a sensor, and
now goes by its name too.
