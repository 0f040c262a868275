# Sending undelivered.csv calibrated its values again

**Found by** a model that tested files and clients.

**How it showed.** Two readings of 20 degC were saved as 2.00 and -6.67.

**Cause.** The gateway writes values as they count, and `grove send` applied the sensor's `scale`, `offset`, `unit` and name to every file.

**Fix.** The file has a fourth column, `unit_after_calibration`, and `grove send` applies nothing of the sensor's to a file that has it. Calibration
cannot be undone exactly, so writing raw values was no way out. **Cost:** a file of an earlier release needs that title added, unless a gateway has
added to it since.

**Test.** `test_undelivered.py`
