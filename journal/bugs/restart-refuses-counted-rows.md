# A restarted sender refused rows that counted

**Found by** recording nine Python senders while they, relays, links and replicas failed. In one history of nine, 82 final rows held readings whose only verdict was `refused:overloaded`.

**Cause.** The restart had a smaller buffer, which its backlog filled. It spared only the rounds below the lease's frontier. But the earlier run's
live rounds can count ahead of its backlog, and others can still be on their way. The C++ feed had the same rule.

**Fix.** Once attached, a full buffer takes each round that the sender's record has, or that the lease has passed. The earlier run's buffer bounds the
recorded ones. Answering `unknown:expired` would keep the new bound, but would lose readings that a binding sender has acknowledged.

**What stays.** A restart without the record cannot know of a row that is still on its way.

**Tests.** `test_a_full_buffer_refuses_no_round_that_was_saved_ahead_of_a_backlog`, `test_a_full_buffer_refuses_only_rounds_that_no_run_has_sent`
