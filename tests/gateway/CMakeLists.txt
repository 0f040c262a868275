grove_test(gateway grove_gateway grove_upgrade)
