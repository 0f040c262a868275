# A removed sensor counted under another tag

**Found by** a model that tested the core.

**How it showed.** A series had sensors of two buildings, so a query by building was refused. After one was removed, the query
answered for the old rounds too, with both sensors under the remaining building.

**Cause.** Only the present sensors of a series were asked for their tags.

**Fix.** If a former sensor differs, a filter or a grouping by that tag is refused for the rounds in which it counted. The message
gives the first round that works.

**Cost.** That also happens if the tag of the present sensors has been changed in place, while a former one kept the old value.

**Test.** `test_a_removed_sensor_does_not_count_under_the_tag_of_the_others`
