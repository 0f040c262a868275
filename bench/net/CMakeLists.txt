foreach(name keys loop transport)
  add_executable(${name}_bench ${name}_bench.cpp)
  target_link_libraries(${name}_bench PRIVATE grove_net)
  set_target_properties(${name}_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
endforeach()

pkg_check_modules(LIBUV REQUIRED IMPORTED_TARGET libuv)
target_link_libraries(loop_bench PRIVATE PkgConfig::LIBUV)
