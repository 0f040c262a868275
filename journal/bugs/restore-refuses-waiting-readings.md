# A restore made timely readings of a moved sensor late

- **Found by** a model, as a tester.
- **How it showed.** Up to 75 of 180 were refused.
- **Cause.** The vacancy's 10 s ran while the restore barred the offer.
- **Fix.** They begin when the gate opens.
- **Cost.** Rounds may wait 10 s longer.
- **Test.** `GateTest.ASensorThatMovesMeanwhileKeepsItsRoundsForItsNextGateway`
