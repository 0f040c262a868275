# A labelled row was sent by position

**Found by** a model that tested files and clients.

**How it showed.** A pandas row swapped two sensors, and both heard `saved`.

**Cause.** Anything but a mapping was taken for an array.

**Fix.** A pandas Series, a named tuple and a NumPy record go by their labels. A Series with pandas' own numbering has none.

**Test.** `test_a_labelled_row_goes_by_its_labels`
