grove_test(client grove_client)
