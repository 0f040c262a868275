# Binding twins split their segments

**Found by** a model that tested files and clients.

**How it showed.** Two binding senders started together and each won some segments. Neither attached, and finality stopped.

**Cause.** Each segment asked for its lease at once, and kept it while another was held.

**Fix.** Until a token has been granted, its feeds ask for one segment after another, in the order of their names.

**Cost.** A first attach takes a connection and a commit for each segment in turn.

**Test.** `test_a_standby_takes_no_segment_past_one_that_is_held`, and `test_binding_twins_that_start_together_serve_in_turn` for
the race.
