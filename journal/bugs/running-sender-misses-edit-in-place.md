# Running senders kept old scales and error codes after an edit

**Found by** a model that tested the connectors.

**How it showed.** After `grove apply` gave a sensor the scale 0.1 and its metric the error code 85, a running stream's 215 counted as 215, and a Python
sender's 85 as a reading.

**Cause.** Both read the campus once. An edit in place keeps the lease, so nothing stopped them.

**Fix.** Both watch the campus in their directory. A client swaps the parser of a metric whose codes have changed, and a stream also takes the new calibration.
A stream stops at a sensor whose `hold_s` has changed, since its lanes were built for the old one.

**Cost.** Each running client reads the campus again after each edit. A copy of the directory follows only once it is renewed.

**Test.** `test_a_stream_follows_an_edit_in_place`, `test_a_client_follows_new_error_codes`
