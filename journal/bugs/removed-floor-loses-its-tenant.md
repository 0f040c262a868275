# A removed floor's final readings left their tenant's row

**Found by** a model that tested the fixes of queries.

**How it showed.** A floor had Y's meter, then X's, then none. X's count for final rounds fell from 10 to 5, and a row with no tenant had the rest.

**Cause.** Once a series had ended, all sensors that it ever had were asked for its value, and they differed.

**Fix.** It stays as it was in its last version. A tag that has joined `group_by` is as before, since the page groups all rounds by it.
**Cost:** grouping its mixed rounds stays refused after the series has ended.

**Test.** `test_removing_a_floor_leaves_its_rounds_with_their_tenant`
