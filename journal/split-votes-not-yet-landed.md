# Split votes: a fix that has yet to land

The cause is pre-votes that cross while the replicas' loops are busy. Slow syncs alone split nothing. `split-votes.patch` lets one of the two candidates yield, and has the test and the full account.
In simulated time, 23 of 800 kills split the vote before and none after, and the worst election fell from 2,526 to 844 ms. It was not measured on real processes.

It shifts the story of every simulator that includes consensus, and there was no time to run them all. To land it, apply it, run `consensus_test` and `ctest -R '^sim'`, and delete this page and the patch.
