# A late flush counted for the next tenant

- **Found by** a model, as a tester.
- **How it showed.** 6 of 6 readings from before an edit were final under its new tags.
- **Cause.** The edit was dated at the newest round in the log.
- **Fix.** It goes by the clock. See [the decision](../an-edit-has-its-own-time.md).
- **Cost.** See there.
- **Test.** `PresentTest.AnEditTakesEffectAtItsOwnTimeWhileAGatewayTrails`
