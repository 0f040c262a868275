# Importing again dropped one unit and kept another

**Found by** a model that tested files and clients.

**How it showed.** Two readings of 20 degC were saved as 68.00 and -6.67. A tag `Building` also kept its old value beside a new `building`.

**Cause.** The column `unit` was taken to speak of the sensor whenever it was filled, even on the row where it is the metric's, and never when it was
blank. Tags' names were not matched in any letter case.

**Fix.** The row with the limits says nothing of its sensor. A blank cell is the same whether a unit was taken out of it or was only ever in the
campus file, so always removing the unit would have traded one wrong answer for another. The import now notes the units that it gave in
`x-listed-unit`, and a blank takes back those. Tags' names get the campus file's spelling. **Cost:** one more field for such sensors. A campus file of
an earlier release gets it at its next import, so import once before blanking a cell.

**Test.** `test_a_new_import_takes_back_only_the_units_that_the_list_gave`, `test_a_column_updates_its_tag_in_any_letter_case`
