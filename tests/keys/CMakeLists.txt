grove_test(keys grove_keys)
