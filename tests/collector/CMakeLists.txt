grove_test(collector grove_collector)
