# A Python sender that failed to attach left a binding lease

**Found by** a model that tested the core.

**How it showed.** A binding `Sender` got one segment and timed out on another while the first one's relay was down. No round became final until `grove retire`.

**Cause.** It tried to say goodbye for 5 s, and then dropped its token without a word.

**Fix.** The goodbye goes on in the background, and the error names the segments and the token. A retry in the same process first waits for that goodbye, so a long
outage leaves one thread. **Left:** a process that ends during the outage can tell the collector nothing, so the lease stands like that of a binding sender that crashed.

**Test.** `test_a_sender_that_fails_to_attach_gives_back_a_segment_once_it_is_in_reach`
