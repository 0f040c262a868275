# Seeds of the gateway simulator that fail

Of seeds 1,001 to 13,000, 8 failed. That was on the changes of e5902f5f before their last rebase, and the same seeds tell other stories since.
None is fixed. Each cause is read from the story, and not confirmed. [The real operator](../a-real-operator.md) has those that were fixed.

| seeds | breach | story |
| --- | --- | --- |
| 2020 | An acknowledged reading is missing from the series that expects its sensor. | It is sent 8 s early. A sole host is told to hand over, restarts, follows a regrouping, hands over and returns. The last offer seems to lack the first seat's early rounds as `taken`. |
| 4321 | A wrong value is repeated. | A sensor gets `hold_s`. A late value then comes for the round of its last plain reading, and becomes its state, though it is probably the older of the two. |
| 11596 | A held value is not repeated. | It is the first round of the sensor's next lease. |
| 6671 | A gateway never serves. | Both members are lost in its first second, and their last report then gets an offer. The simulated operator had already found nothing to retire. |
| 5528, 6160 | A host stops, since its copy is older than the log knows. | In 5528 a restore sends it back to a journal that it has left, as the only member. 6160 is not traced. |
| 3407, 7722 | Intake does not resume within 10 s. | The new or old primary serves, but writes no two records. Not traced. |
