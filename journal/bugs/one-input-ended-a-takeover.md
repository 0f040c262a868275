# One input that could not start ended a takeover

- **Found by** a model, as a tester.
- **Showed as** a standby that exited when the primary died, since its BACnet address was gone.
- **Cause.** The inputs were made in one function, and an error ended the process.
- **Fix.** Each starts by itself, and one that fails is tried again. A first start still refuses a bad setting, and any start a broker's.
- **Test.** `test_a_standby_that_has_lost_its_bacnet_address_takes_over_the_rest`.
