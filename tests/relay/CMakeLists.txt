grove_test(relay grove_relay grove_source rapidcheck)
