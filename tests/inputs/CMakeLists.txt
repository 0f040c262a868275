grove_test(inputs grove_gateway grove_send)
