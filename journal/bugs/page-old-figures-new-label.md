# Old figures stood under a new label

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** With slow answers, the figures of the last period or group stayed after another was chosen.

**Cause.** A panel changed only when an answer came.

**Fix.** Its figures are hidden from the choice until its answer.

**Test.** `test_no_figure_stands_under_a_new_choice` in tests/e2e/test_web_truth.py.
