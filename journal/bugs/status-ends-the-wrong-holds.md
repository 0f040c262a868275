# A bad status with no value ended the wrong holds

**Found by** a model, as a tester.

**How it showed.** One point's bad quality ended the holds of its whole device. A nested point's ended none. In a batch of lines, only the first fault counted.

**Cause.** [The fix before](fault-without-value-stays-held.md) put each missing value at the top of the message, and took any status that no sensor had used for the device's. The fast path for known lines skipped it.

**Fix.** `FilledMessage` puts each where its device would: in its object, its element, under `values` and before `as`. A status of another named point, or a quality beside
another number, is passed over. A line that ends a hold is not learnt.

`{"spare": 0, "status": "fault"}` has the shape of a failed device's heartbeat, so it still ends all holds.

**Test.** `AbsentValues`, `ABadStatusEndsAHoldEachTimeThatItsLineComes`
