set(programs grove $<TARGET_NAME_IF_EXISTS:grove-relay> $<TARGET_NAME_IF_EXISTS:grove-collector>)
add_custom_target(programs DEPENDS ${programs})
