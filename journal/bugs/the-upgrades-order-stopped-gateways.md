# The upgrade's order stopped gateways

- **Found by** a model, as a tester.
- **Showed as** a gateway that took 0 readings in 120 rounds, from its reserve's turn until its own.
- **Cause.** Hosts of two releases refused each other, since fields had been added in the middle of their messages.
- **Fix.** The new fields follow those of 0.8.0, and their absence marks a host of that release. It is never invited, since it cannot read later records. So it leads, and the later host tells it nothing that would make it give way. Only a reserve is dropped instead.
- **Weighed.** A first fix only changed the manual, to restart all hosts at once.
- **Test.** `BesideEarlierHost`. With `GROVE_0_8`, `test_hosts_of_two_releases.py` runs both programs, in both orders and with a reserve.
