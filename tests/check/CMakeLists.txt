grove_test(check grove_check)
