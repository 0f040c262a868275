# A stream saved the start of a number when its writer was killed

**Found by** a model that tested the connectors.

**How it showed.** A killed `sed` left `278,hall,2` in the pipe, of a reading of 21.55. It was `saved`, and the exit status was 0.

**Cause.** The end of any input ended its last row.

**Fix.** A stream's last row is broken unless it has its line end. **Cost:** a slow writer that leaves out the last line end loses that row, with status 1.
**Left:** files often lack it, so a file, or a pipe that ends within 300 ms, is still believed.

**Test.** `test_the_start_of_a_row_is_not_saved`
