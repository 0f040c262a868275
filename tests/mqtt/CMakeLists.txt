grove_test(mqtt grove_model_broker)
