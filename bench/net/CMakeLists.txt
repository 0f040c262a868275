set(names keys transport)
# The peer is left out of builds on machines without libuv1-dev.
pkg_check_modules(LIBUV QUIET IMPORTED_TARGET libuv)
if(LIBUV_FOUND)
  list(APPEND names loop)
endif()

foreach(name ${names})
  add_executable(${name}_bench ${name}_bench.cpp)
  target_link_libraries(${name}_bench PRIVATE grove_net)
  set_target_properties(${name}_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
endforeach()

if(LIBUV_FOUND)
  target_link_libraries(loop_bench PRIVATE PkgConfig::LIBUV)
endif()
