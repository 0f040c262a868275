# A moved sensor's late reading was given up at a restore

**Found by** the gateway simulator, as seeds 119044 and 128618 of cb2e956, and traced by a model.

**How it showed.** A reading that a gateway had acknowledged was in no result, and went to `undelivered.csv`.

**Cause.** The backup had the sensor only under its former id. The new id's lease was lost, and its replacement started after the former id's last row.
A gateway may fill earlier cells if the grant names the sensors' last lease and leaves those rounds open. For ids that were never leased it did neither.

**Fix.** The grant then names the last lease of the former ids, and its seal trails as it would with that lease's note.

**Test.** `RestoreTest.ALostLeaseOfANewIdGetsTheRoundsThatItsFormerIdHadLeftOpen`
