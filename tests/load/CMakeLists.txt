grove_test(load grove_load grove_generate)
