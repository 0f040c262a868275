grove_test(consensus grove_consensus)
