# A Python sender that failed to attach left a binding lease

**Found by** a model that tested the core.

**How it showed.** A binding `Sender` got one segment and timed out on another while the first one's relay was down. No round became final until `grove retire`.

**Cause.** It tried to say goodbye for 5 s, and then dropped its token without a word.

**Fix.** The goodbye goes on in the background, and the error names the segments and the token. A retry in the same process first waits for that goodbye, so a long
outage leaves one thread.

A process that ended during the outage still left its lease, and its own restart stood by behind it for ever. A drawn token is now noted in the directory
until the constructor returns, and the next sender of those sensors says the goodbye of a note whose process has gone. That costs each such attach a sync.

**Left.** If no sender ever starts there again, rounds wait for `grove retire`. The collector cannot tell this sender from one that heard its grants,
acknowledged readings and was then cut off. A further message to confirm the grant would only move that doubt to its own answer.

**Test.** `test_a_sender_that_fails_to_attach_gives_back_a_segment_once_it_is_in_reach`, `test_failed_attach.py`
