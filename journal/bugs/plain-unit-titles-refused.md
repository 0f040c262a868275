# Plain units in titles were doubted

**Found by** a model, as a tester.

**How it showed.** `deg F`, `Dew Point F` and `L1 kW` stopped `grove send`, which 0.8.0 had converted.

**Cause.** The doubt about `Zone C` and `Solar 5 kW` reached them.

**Fix.** A letter after degrees, a reading or a dew point is a unit. One digit after a phase or a channel is no rating.

**Test.** `ATitleThatLeavesNoDoubtGivesItsUnit`
