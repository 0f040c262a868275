# An old disk outvoted a spare that booted slowly

- **Found by** a model, as a tester.
- **Showed as** 31 of 31 readings lost and unlisted, when the spare came 15 s after the only member. A first fix waited 60 s, and a later spare's readings were then only listed.
- **Cause.** A timer ended the only member's wait for its spares.
- **Fix.** It waits until each listed spare answers, or a person runs `grove retire`. The status names the spare.
- **Weighed.** To the only member and to the keeper, an old disk with a late spare looks like a sound disk with a lost one: the spare may have followed while the uplink was out. They could be told apart if a spare followed only once the keeper had logged that, but a site without an uplink would then have one copy where it could have two.
- **Cost.** A last host that reboots within a minute of losing the other waits for a person.
- **Test.** `Journal.NoTimerGivesUpASpareThatMayHaveMore`, `test_awaited_spares.py`.
