# A split series made earlier rounds and other series fail

**Found by** a model that tested the store and its queries.

**How it showed.** After one room went to another tenant, `--group-by tenant` was refused for the days before, and for other floors.

**Cause.** A series that differed now was refused whatever the rounds and the filter. `/v1/latest` likewise failed for a split that had long ended.

**Fix.** A split has its first round, and the series keeps its last agreed value before that. Only series that the filter can reach count, and only the rounds that are answered.
The first fix let `/v1/sensors` and `/v1/ages` go by that last value, so they now check the present. **Cost:** none.

**Test.** `test_a_tag_still_groups_the_rounds_before_it_split_a_series`, `test_a_split_series_refuses_only_its_own_rounds_and_groups`
