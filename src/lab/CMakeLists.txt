grove_module(lab grove_deploy grove_keys grove_api $<TARGET_NAME_IF_EXISTS:grove_relay> grove_storage)
