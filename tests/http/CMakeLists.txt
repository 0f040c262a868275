grove_test(http grove_http)
