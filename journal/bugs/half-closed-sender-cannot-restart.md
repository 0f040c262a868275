# A half-closed sender could not restart

**Found by** a model that tested files and clients.

**How it showed.** `close()` timed out with one segment out of reach. A restart under the token was refused for the segment that
had left.

**Cause.** The Python sender failed if any segment had stopped, and a C++ feed was then never attached and had no credit.

**Fix.** A restart goes on with the segments that still have their leases. Its `first_open_round` is closed, so it only delivers.

**Test.** `test_a_sender_that_has_left_one_segment_delivers_the_other`, `ARestartDeliversTheSegmentsThatItHasNotLeft`
