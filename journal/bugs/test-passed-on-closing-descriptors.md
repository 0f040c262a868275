# A test passed on descriptors that were closing

- **Found by** a model, in one whole run of CI.
- **Showed as** `EBADF` from `Popen` in `test_polling_follows_an_edit_in_a_gateway_with_many_descriptors`.
- **Cause.** The test passed on every descriptor from 3 up. Among them was the mock device's connection to the gateway that had just been
  killed, which the device's thread closes at any moment. That is inferred from the trace: the failure did not repeat.
- **Fix.** The child opens its own 1,100 descriptors, and the test now checks that the gateway has them.
