# The audit sees the product as a user does: it links the public client library and nothing else.
add_executable(audit-sources sources_main.cpp segment_source.cpp record.cpp)
target_link_libraries(audit-sources PRIVATE Grove::client Threads::Threads)

add_executable(audit-check check_main.cpp history.cpp streams.cpp record.cpp)
target_include_directories(audit-check PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(audit-check PRIVATE fmt::fmt Threads::Threads)

set_target_properties(audit-sources audit-check PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_custom_target(audit DEPENDS audit-sources audit-check programs)
