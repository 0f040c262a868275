grove_test(storage grove_storage)
