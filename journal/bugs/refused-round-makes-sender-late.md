# After one refused round, a Python sender refused every true reading

**Found by** a model that tested the connectors.

**How it showed.** A live sender was given a round 15 minutes ahead, which is `beyond_horizon`. Its next readings were all `late`.

**Cause.** The sender asked its feeds about the horizon only for leaps of over 1,000 rounds, and otherwise moved on. A live feed refuses at 10 minutes.

**Fix.** A live sender asks from 10 minutes on.

**Cost.** A call into the sender's thread for each such gap.

**Test.** `test_a_live_sender_goes_on_after_a_round_from_a_wrong_clock`
