# A second death during a restart stayed held

**Found by** a model that tested the connectors.

**How it showed.** Behind an old retained will at QoS 0, a dead device counted in 125 of 125 final rounds.

**Cause.** By choice: absences of up to 20 s were taken to hide no death.

**Fix.** The two cases look the same, so the hold ends where the absence began, and the status names the sensor.

**Cost.** A living device that leaves its old will in place counts nothing from a restart until its next value.

**Test.** `test_an_old_will_at_qos_0_ends_a_newer_hold_since_it_hides_a_second_death`, which replaces one that demanded the opposite.
