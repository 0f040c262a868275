# Four fixes for titles and names reached too far

**Found by** a model that tested those fixes. None of these was released.

| what happened | the rule now |
| --- | --- |
| `ch1_raw` counted without its `ch1_scale`. | A name that ends in a word for a value is scaled by its subject's factor. |
| The column `pump W (avg)` named no sensor. | If the whole name is no sensor's, the brackets hold a remark. |
| Under `YYYY-MM-DD`, `24-03-25` was read with the year first. The format of a calibration's date set that of the rows. | A format with four digits first states no order, and nor does one beside its own date. |
| `resolution (K)` made every metric's unit K at a second import. | Only a level's title changes a unit, within its quantity. Otherwise the import stops. |

**Test.** `Hints` and `test_stated_in_titles.py`.
