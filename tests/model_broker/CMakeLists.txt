grove_module(model_broker grove_mqtt)
target_include_directories(grove_model_broker PUBLIC ${PROJECT_SOURCE_DIR}/tests)
