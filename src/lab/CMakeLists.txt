grove_module(lab grove_deploy grove_keys $<TARGET_NAME_IF_EXISTS:grove_api> $<TARGET_NAME_IF_EXISTS:grove_relay> $<TARGET_NAME_IF_EXISTS:grove_storage>)
