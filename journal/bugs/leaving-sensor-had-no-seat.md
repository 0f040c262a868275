# A sensor that was leaving had no seat

**Found by** a model that tested edits.

**How it showed.** An edit removed or moved a sensor while its gateway's relay was down. Its readings from before the edit were refused as `unknown_sensor`.

**Cause.** A departed sensor's reading needed a seat that had ended, and a seat ends only at the collector's answer.

**Fix.** The open seat takes readings from before the gateway followed the edit. A held one is stopped there, since no newer value could end it.

**Test.** `test_late_readings_of_a_removed_sensor_count_while_its_relay_is_down`
