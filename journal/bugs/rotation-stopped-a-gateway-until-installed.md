# A rotation stopped a gateway until its own bundle was installed

- **Found by** a model that tested gateways and deployments.
- **Showed as** 0 of 30 rounds taken, where a gateway with one copy took all.
- **Cause.** With its old key the host reached neither its reserve nor the keeper, so it could not go on alone.
- **Fix.** The reserve calls a missing member on a connection that accepts a replaced key and carries only a roster. If the member leads, the reserve asks the keeper to leave it alone, and tells it. Letting the old key follow or lead as before was rejected: a thief's readings would then be delivered.
- **Cost.** A machine that was shut out on purpose and stays in the network keeps the journal until `grove retire`, which goes on from the reserve's copy.
- **Test.** `test_a_host_goes_on_while_only_its_reserve_has_the_new_keys`.
