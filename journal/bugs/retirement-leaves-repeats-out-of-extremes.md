# A retirement left repeats out of min and max

**Found by** a model that tested the core.

**How it showed.** After a dead gateway was retired, 39 of 39 final rounds had mean 50 and max 10. A restart with fewer `--sensors` did the same, and so did a restore.

**Cause.** Only its gateway knew a provisional repeat's value, and only that one could add it to the extremes. Each earlier fix had taught the gateway one more way of leaving.

**Fix.** The relay names the provisional cells in each supplement, and the ledger keeps their values as runs. A round that has one is neither complete nor final. The leader confirms those that no lease can withdraw any more. Giving `null` for such extremes was rejected, since it answers nothing.

**Cost.** A few bytes for each supplement and for each change of a held value, on the links, in the log and in checkpoints. Such rounds become final up to 250 ms later. Repeats that 0.5.0 logged are not named, so only their gateway can confirm them. The grant says where those end, and it does so before a goodbye.

**Test.** `test_the_collector_confirms_the_repeats_that_no_gateway_will`. The gateway simulator no longer excuses any repeat that the extremes lack.
