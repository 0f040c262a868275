# The reserve was in the next building, or on the same machine

- **Found by** a model that tested gateways and deployments.
- **Showed as** no intake in an uplink's outage, and one copy where the plan said two.
- **Cause.** The candidate itself counted as part of the site. Names were compared by spelling, and a bundle silently took another's unit.
- **Fix.** A relay's machine is picked only if no other machine's gateway uses it, and it is no other segment's home. An install fails if another bundle of its version has the same gateway there, and the unit with the inputs stays.
- **Cost.** Gateways on neighbouring floors have one copy until their `hosts` are named. Commands say so.
- **Test.** `GatewayPlanTest.NoReserveIsOnANeighboursMachine`, `AMachineIsNotItsOwnReserve`, and `test_a_machine_with_two_names_is_not_its_own_reserve`.
