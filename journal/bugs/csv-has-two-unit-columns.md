# A tag took the title of another column

**Found by** a model that tested the operator's tools.

**How it showed.** With a tag named `unit`, a reader by name got the metric's unit for every group.

**Cause.** Titles of tags were written as they are. `status`, `time`, `count` and the rest collided too.

**Fix.** Such a tag is titled `tag.unit`. Columns keep their places.

**Test.** `CsvTitles.ATagNeverTakesTheTitleOfAnotherColumn`
