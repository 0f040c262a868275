# A bad status with no value ended the wrong holds

**Found by** a model, as a tester.

**How it showed.** One point's bad quality ended the holds of its whole device. A nested point's ended none. In a batch of lines, only the first fault counted.

**Cause.** [The fix before](fault-without-value-stays-held.md) put each missing value at the top of the message, and took any status that no sensor had used for the device's. The fast path for known lines skipped it.

**Fix.** `FilledMessage` puts each where its device would: in its object, its element, under `values` and before `as`. A status of another named point, or a quality beside
another number, is passed over. A line that ends a hold is not learnt.

`{"spare": 0, "status": "fault"}` has the shape of a failed device's heartbeat, so it still ends all holds.

**Test.** `AbsentValues`, `ABadStatusEndsAHoldEachTimeThatItsLineComes`

**Then.** Models as testers found that `[{"name": "Room 1", "quality": "bad"}]` ended no hold, while `[{"name": "spare", "status": "fault"}]`, `pump,sensor=hall fault=true` and a quality
beside a boolean ended all. No rule on one message can mend the first three, since an element's name may be a point's or a label, and `pump` may be the values' own measurement.
So the gateway stores the place of each held sensor's last value, and goes by that. A label is not compared, since it may be a message's id.
Free text beside a quality may describe the fault, so that still ends all holds.

**Test.** `test_status_without_value.py`, `AnElementsNameIsWhatItWasBesideTheValue`, `AQualityBesideAnotherPointsStateEndsNoHold`

**Then.** A model as a tester found four regressions of that. One labelled element's status ended its neighbours' holds. An element's own status ended none if a mapping renamed it, or its label was part
of the value's key. A quality beside an empty text or the values' null ended none. An old line under another measurement moved the present value's place.

The place now has the element's name. A label is compared if its list had several, and only one for the sensor. A lone label may still be a message's id, so any unknown element's status ends its value.
A value that is older than the present one leaves the place alone. Not mended: a known line carries no place, so a sensor that alternates between two measurements keeps the one that was learnt last.

**Test.** `test_status_without_value.py`, `LabelsInOneListTellItsElementsApart`, `AnElementsStatusEndsTheValuesThatItBrought`, `AQualityBesideNoOtherPointEndsAllHolds`

**Then.** A model found by reading that `link,sensor=hall online=false` had stopped ending holds, since a link is a usual part. A device has no other way to be reached, so that ends them again.

**Test.** `test_a_device_whose_link_is_offline_holds_nothing`
