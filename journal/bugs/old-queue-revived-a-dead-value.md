# A crashed broker's old queue revived a dead value

**Found by** the site's audit, in one of 40 runs on a busy machine.

**How it showed.** A held value counted again in a round after its device's will, until the next will.

**Cause.** A will that equals its topic's last message may be a copy, so it only [suspends](repeated-will-ends-later-hold.md) a hold, and the same value behind it resumes that.
A device's second will always looks so. The broker then crashed, and loaded a queue that had the value and not the will. The value's copy passed for the second half of a repeated pair.

**Fix.** A value resumes a hold only if the will came in the same connection. A repeated pair that a broken connection parts now leaves the hold ended, which is the safe side. 12,000 seeds of the gateway's simulator asked for no more.

**Weighed.** Ending suspended holds only when the broker shows that it has gone back. Only Mosquitto's packet ids show that.

**Test.** `test_a_value_that_a_crashed_broker_sends_again_without_its_will_revives_no_device`, which fails without the fix.
