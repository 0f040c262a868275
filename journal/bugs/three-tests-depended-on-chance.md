# Three tests depended on chance

- **Found by** a model, in whole runs of the end-to-end tests.
- `test_a_crash_at_a_change_of_journal` delayed only `fsync`, to crash the gateway while it has no journal. Once the file `host` was overwritten in place,
  only `fdatasync` was left there, and the test missed its moment in 6 of 8 runs. It now delays both.
- `test_an_interrupted_send_binds_no_unsent_time` sends SIGINT, which a background job of a shell ignores. The tests now restore that signal.
- `test_a_gateway_that_polls_goes_on_to_its_next_leases` waited for the log to say that a segment's lease had ended, and once it did not, though the
  gateway got new leases. By the code, it goes on at the answer about its journal, which can come before that about the segment. The test now waits
  for that segment's new lease.
