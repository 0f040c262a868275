# `grove send` passed a stopped gateway after an edit

**Found by** a model that tested files and clients.

**How it showed.** A reading in a stopped gateway's spool was sent again from an export, after an edit. It was saved, and counted
twice.

**Cause.** As in [edit-frees-bound-sensor](edit-frees-bound-sensor.md), and so is the fix.

**Test.** `test_a_stopped_gateway_keeps_its_sensor_through_an_edit`
