grove_test(consensus grove_consensus SHARDS 6)
