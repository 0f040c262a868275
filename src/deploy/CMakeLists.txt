grove_module(deploy grove_base $<TARGET_NAME_IF_EXISTS:grove_campus>)
