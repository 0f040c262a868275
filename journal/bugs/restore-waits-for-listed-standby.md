# A restore waited for ever for a listed standby

- **Found by** a model, as a tester.
- **How it showed.** No round became final, though every gateway ran. The same went for a gateway whose `--sensors` matched nothing in one segment.
- **Cause.** It counted listed gateways against journals.
- **Fix.** It waits for sensors, and counts nothing.
- **Cost.** None.
- **Test.** `GateTest.AListedStandbyIsNoSecondJournalToWaitFor`
