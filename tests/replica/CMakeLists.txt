grove_test(replica grove_collector)
