# `grove up` returned before the followers knew the campus

- **Found by** two tests of `test_health.py`, which each failed once on a busy machine.
- **Showed as** a 503, or a status without links, from replica 1 just after `grove up`.
- **Cause.** It asked only the leader. A follower applies the campus a heartbeat later.
- **Fix.** It waits up to 3 s for each replica that answers.
- **Test.** `test_every_replica_knows_the_campus_once_a_lab_is_up`.
