# A title's remark was taken for its unit

**Found by** a model, as a tester.

**How it showed.** `grove send` refused each value under `Meter 2 kW (avg)` as `wrong_unit`.

**Cause.** Where the unit before the brackets may be a rating, the brackets won, in case they hold a unit that Grove does not know.

**Fix.** A statistic such as `avg` or `max` is no unit. The title is then read like `Meter 2 kW`: the command stops and asks if the metric has another unit.

**Test.** `Hints.ATitleThatLeavesNoDoubtGivesItsUnit`
