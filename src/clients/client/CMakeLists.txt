set(dependencies grove_campus grove_deploy grove_net grove_source)
grove_module(client ${dependencies})

# libgrove.so, for programs outside this project. It exports the public header's classes and nothing else.
get_target_property(sources grove_client SOURCES)
add_library(grove_shared SHARED ${sources})
add_library(Grove::client ALIAS grove_shared)
target_include_directories(grove_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(grove_shared PUBLIC cxx_std_20)
target_link_libraries(grove_shared PRIVATE ${dependencies})
target_link_options(grove_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:--no-undefined LINKER:--gc-sections)
# SOVERSION is the release that last changed the public interface, so that linked programs survive an upgrade.
set_target_properties(grove_shared PROPERTIES OUTPUT_NAME grove EXPORT_NAME client VERSION ${PROJECT_VERSION}
                      SOVERSION 0.1)
