# A retired pair acknowledged readings

- **Found by** a model that tested gateways and deployments.
- **Showed as** 90 readings that got success and never counted.
- **Cause.** Each host took the other for proof that it had not been retired. A pair that was off during a retirement looks just like one back from a power cut.
- **Fix.** Only a host that has not been away for 10 s is such a witness.
- **Cost.** After a power cut of both hosts, the site takes nothing until it reaches the collector, as with one copy.
- **Test.** `test_a_retired_pair_acknowledges_nothing_and_both_hosts_list_its_readings`.
