# A survivor that has restarted waits for a person

- **Found by** a model, as a tester.
- **Showed as** a gateway that took nothing after one machine was lost and the other restarted within seconds.
- **Cause.** None that can be removed. A disk that lacks the last acknowledged records looks like a whole one, to itself and to the keeper, and only the lost host could tell.
- **Fix.** None. Waiting is the safe side, and the guarantees say so.
- **Test.** `test_a_host_that_restarts_just_as_the_other_is_lost_waits_for_a_person`.
