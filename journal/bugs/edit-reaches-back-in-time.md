# An edit reached back to the start of an outage or a restore

- **Found by** a model, as a tester.
- **How it showed.** 74 of 84 earlier rounds had a held room under its next tenant.
- **Cause.** The edit was dated at the newest round in the log, or at the backup's.
- **Fix.** It goes by the clock. See [the decision](../an-edit-has-its-own-time.md).
- **Cost.** See there.
- **Test.** `PresentTest.AnEditTakesEffectAtItsOwnTimeWhileAGatewayTrails`
