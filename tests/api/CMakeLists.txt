grove_test(api grove_api)
