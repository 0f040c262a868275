grove_test(mqtt grove_mqtt)
