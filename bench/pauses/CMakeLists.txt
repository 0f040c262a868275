add_executable(loop_pauses main.cpp)
target_include_directories(loop_pauses PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(loop_pauses PRIVATE grove_api)
set_target_properties(loop_pauses PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
# Several of the jobs mostly allocate, so it has the collector's allocator.
target_link_libraries(loop_pauses PRIVATE $<TARGET_NAME_IF_EXISTS:PkgConfig::TCMALLOC>)

add_library(turn_sampler MODULE turn_sampler.cpp)
set_target_properties(turn_sampler PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench
                                              CXX_VISIBILITY_PRESET default)
