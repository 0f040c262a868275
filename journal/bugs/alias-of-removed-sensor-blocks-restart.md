# An alias of a removed sensor kept a gateway from restarting

**Found by** a model, by reading.

**How it showed.** After an edit removed a sensor that `--aliases` named, the gateway ran on, and failed at its next start.

**Cause.** With the whole campus, a row whose sensor is not in service was taken for a misspelling.

**Fix.** A retired sensor's name is accepted. A reading under its alias gets no success, as before the restart.

**Test.** `test_a_removed_sensors_row_blocks_no_restart`
