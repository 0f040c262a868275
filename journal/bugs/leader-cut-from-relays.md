# A leader cut off from the relays kept the lead

**Found by** a model that tested the core.

**How it showed.** Nothing was saved, though both followers reached every relay.

**Cause.** Nothing tied the lead to the links.

**Fix.** Each replica that could lead posts the relays that it is linked to. One steps down, and stands last, if for 3 s another has all of its links and one more, to a relay that it cannot reach by any path. If each lacks a link that the other has, the lead stays.

**Test.** `test_a_leader_that_is_cut_off_from_the_relays_steps_down`, `ThreeReplicas.GiveTheLeadToTheOneThatIsNotOutdone`
