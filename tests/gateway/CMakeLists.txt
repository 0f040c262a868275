grove_test(gateway grove_gateway)
