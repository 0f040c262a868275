file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/gateway_main\\.cpp$")
add_executable(grove ${sources})
target_compile_definitions(grove PRIVATE GROVE_VERSION="${PROJECT_VERSION}")

# The program links every module but the one for Python, and the linker keeps what its commands use.
file(GLOB_RECURSE modules RELATIVE ${PROJECT_SOURCE_DIR} CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*/CMakeLists.txt)
list(FILTER modules EXCLUDE REGEX "^src/gateway/.*/")  # grove_gateway brings its parts.
list(TRANSFORM modules REPLACE ".*/([^/]+)/CMakeLists.txt" "grove_\\1")
list(REMOVE_ITEM modules grove_cli grove_python)
target_link_libraries(grove PRIVATE ${modules})

# `grove gateway` becomes this program, which has that command alone. It spares a site's small machine the
# planner and its libraries.
add_executable(grove-gateway gateway_main.cpp gateway_command.cpp run_command.cpp)
target_compile_definitions(grove-gateway PRIVATE GROVE_VERSION="${PROJECT_VERSION}")
target_link_libraries(grove-gateway PRIVATE grove_gateway)
target_link_options(grove-gateway PRIVATE LINKER:--gc-sections)
add_dependencies(grove grove-gateway)
