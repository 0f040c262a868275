# The peer is left out of builds on machines without libhiredis-dev.
pkg_check_modules(hiredis QUIET IMPORTED_TARGET hiredis)
if(hiredis_FOUND)
  add_executable(redis_load redis_load.cpp)
  set_target_properties(redis_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
  target_link_libraries(redis_load PRIVATE grove_load grove_moments PkgConfig::hiredis)
endif()
