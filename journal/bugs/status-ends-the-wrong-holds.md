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
A value that is older than the present one leaves the place alone. A known line carried no place, so a sensor that alternated between two measurements kept the one that was learnt last. It now has its measurement.

**Test.** `test_status_without_value.py`, `LabelsInOneListTellItsElementsApart`, `AnElementsStatusEndsTheValuesThatItBrought`, `AQualityBesideNoOtherPointEndsAllHolds`

**Then.** A model found by reading that `link,sensor=hall online=false` had stopped ending holds, since a link is a usual part. A device has no other way to be reached, so that ends them again.

**Test.** `test_a_device_whose_link_is_offline_holds_nothing`

**Then.** A model as a tester found four more.

| how it showed | cause | fix |
| --- | --- | --- |
| A nested, named element's fault did not end the value of its index. | The stand-in was looked for only under the name. | It is also looked for under the index. |
| One element's `"online": false` ended all holds. | Those words had no reach. | They get that of the element's other statuses. |
| A fault under `"address": 2` ended the value that its list had under `"address": 1`. | Only keys that name sensors told elements apart. | `ElementOrigins`, within one list. To add the keys to the names would have renamed sensors. |
| A bad quality beside `"NaN"`, an empty `hum` or an OPC UA text node ended all holds. | They were taken for free text. | They are other points' values. |

**Not mended.** A named element's fault still ends a value that came in no named element. `[{"id": "m2", "status": "fault"}]` may be a neighbour's or the device's own next message, and to end the hold is the safe side.

**Test.** `AbsentValues`, `test_a_parts_fault_ends_a_value_that_has_come_back_to_it`, `test_a_bad_text_node_of_opc_ua_ends_no_other_hold`

**Then.** A model as a tester found that a list of one element replaced its value's place by `labelled`, so a neighbour's fault ended it. A place that has the same name is now kept.

**Test.** `test_an_elements_lone_update_keeps_it_apart`
