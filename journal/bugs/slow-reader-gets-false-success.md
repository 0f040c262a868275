# A new reading was taken for a retry, and got 204

**Found by** a model that tested the gateway.

**How it showed.** A writer read its answers late and reset. Of its steady readings 2 got 204, and 1 counted.

**Cause.** An answer that had been seen unread was taken for lost, and the next equal reading for its retry.

**Fix.** No untimed reading is a proved retry, so none that is in doubt gets success. **Cost:** a true retry gets 400, though its reading counts.

**Test.** `test_a_writer_that_resets_after_reading_gets_no_false_success`
