# Success for a round that 0.7.0 had sealed

- **Found by** a model that wrote an expected failure for the refusal of such values. It passed now and then.
- **Showed as** 204 for a late held value from before an edit of its metric's scale, just after an upgrade from 0.7.0. Its own round kept the old repeat.
- **Cause.** A sealed round with a filled cell was taken to hold a value of the sensor's own, which a newer one may follow. But 0.7.0 seals rounds of repeats at an edit, unless an earlier round is open.
- **Fix.** In the rounds of an earlier release, a held value whose round is closed gets no success, whether or not that is sealed.
- **Cost.** A second value for such a round gets 400 where it got 204. Both are kept.
- **Test.** `test_it_gets_success_only_if_its_own_round_has_it`, which needs the program of 0.7.0.
