# A retry was refused after an edit of its metric's scale

- **Found by** `test_what_was_acknowledged_counts_once`, in 4 runs of 10 on an idle machine, and traced by a model.
- **Showed as** 400 for the retry of a reading that had counted.
- **Cause.** A retry's proof is a digest of its steps, and a new `min`, resolution or unit gives the same value other steps.
- **Fix.** The gateway also looks for the value in each scale that the sensor has had. In a finer one it tries all the steps that round to it.
  A digest names the sensor's first id of its scale, or another value that has the same steps in another scale would pass for a retry.
- **Limit.** That covers the last 50,000 readings, and a resolution that has become up to 1,000 times coarser. Other retries get the refusal, and count once.
- **Test.** `tests/e2e/test_retries_through_edits.py`.
