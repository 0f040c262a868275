# An emptied `cells` file went unnoticed

**Found by** a model that tested the gateway.

**How it showed.** A retry counted twice in a final round.

**Cause.** The table was made anew at each start, and a missing page reads as empty.

**Fix.** A spool with records and no table stops the gateway. So does [an older copy](older-cells-file-counts-twice.md).

**Test.** `SpoolTest.RefusesEachStartOnceItsCellsAreLost`
