grove_test(keys grove_net)
