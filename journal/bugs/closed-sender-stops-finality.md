# A sender that closed after an edit stopped finality

- **Found by** a model that tested the core.
- **Showed as** no final round in 25 s, with a `grace_s` of 2, after the sender of most sensors had met an edit and closed.
- **Cause.** The edit ended its lease, so it had none to say goodbye with. Its other sensors stayed awaited and were most, so nobody seemed behind.
- **Fix.** Sensors whose lease has been ended have no say in how far most have come, or in whether most are cut off. The simulator's roll follows.
- **Cost.** They wait out one grace, where a goodbye would end that at once. And an edit during an outage lets grace run for its senders.
- **Test.** `test_a_sender_that_closes_after_an_edit_is_not_taken_for_an_outage`, which failed before.
