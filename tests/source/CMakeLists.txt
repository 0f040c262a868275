grove_test(source grove_source)
