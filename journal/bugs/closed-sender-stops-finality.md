# A sender that closed after an edit stopped finality

- **Found by** a model that tested the core.
- **Showed as** no final round in 25 s, with a `grace_s` of 2, after the sender of most sensors had met an edit and closed.
- **Cause.** The edit ended its lease, so it had none to say goodbye with. Its other sensors stayed awaited and were most, so nobody seemed behind.
- **Fix.** Once a source has heard that its lease has ended, its sensors have no say in how far most have come, or in whether most are cut off. The simulator's roll follows.
- **Cost.** They wait out one grace, where a goodbye would end that at once.
- **Wrong first.** They lost their say when the lease ended. A model that tested this showed that an edit in an outage then started grace.
- **Tests.** `test_a_sender_that_closes_after_an_edit_is_not_taken_for_an_outage` and `test_an_edit_starts_no_grace_while_most_are_gone`. Each failed before.
