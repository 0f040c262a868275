grove_test(stripes grove_store)
