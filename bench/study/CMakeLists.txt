# Not part of the default build, since it edits copies of the core: ninja -C build grove-study real-study

# Adds the variants of the given files to a target. They are linked before the libraries, so they win.
function(add_variants target)
  foreach(file ${ARGN})
    cmake_path(GET file FILENAME name)
    set(variant ${CMAKE_CURRENT_BINARY_DIR}/variants/${target}/${name})
    add_custom_command(OUTPUT ${variant} DEPENDS ${PROJECT_SOURCE_DIR}/${file} variants.cmake
                       COMMAND ${CMAKE_COMMAND} -Doriginal=${PROJECT_SOURCE_DIR}/${file} -Dvariant=${variant}
                               -P ${CMAKE_CURRENT_SOURCE_DIR}/variants.cmake)
    target_sources(${target} PRIVATE ${variant})
  endforeach()
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/bench)
endfunction()

set(relay_variants src/protocol/relay/tree_merger.cpp src/protocol/relay/forwarder.cpp)
set(collector_variants src/protocol/collector/orders.cpp)

add_library(study_options OBJECT EXCLUDE_FROM_ALL design.cpp real/options.cpp)
target_include_directories(study_options PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(study_options PRIVATE grove_base)

# A twin of one of the product's programs, with the variants of the remaining arguments. The twins share a
# folder, since `grove` starts the nodes that lie beside it.
add_custom_target(real-study)
function(add_twin program)
  set(twin study-${program})
  add_executable(${twin} EXCLUDE_FROM_ALL)
  get_target_property(folder ${program} SOURCE_DIR)
  get_target_property(sources ${program} SOURCES)
  list(TRANSFORM sources PREPEND ${folder}/ REGEX "^[^/]")
  target_sources(${twin} PRIVATE ${sources})
  foreach(property COMPILE_DEFINITIONS LINK_OPTIONS)
    set_property(TARGET ${twin} PROPERTY ${property} $<TARGET_PROPERTY:${program},${property}>)
  endforeach()
  get_target_property(libraries ${program} LINK_LIBRARIES)
  set_target_properties(${twin} PROPERTIES LINK_LIBRARIES "study_options;${libraries}" OUTPUT_NAME ${program}
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench/real-study
                        EXPORT_COMPILE_COMMANDS OFF)
  add_variants(${twin} ${ARGN})
  add_dependencies(real-study ${twin})
endfunction()

add_twin(grove-relay ${relay_variants})
add_twin(grove-collector ${collector_variants} src/nodes/replica/replica.cpp)
add_twin(grove src/lab/load/feeder.cpp src/lab/check/record.cpp)

find_library(roaring_library roaring)
if(NOT roaring_library)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(grove-study EXCLUDE_FROM_ALL ${sources})
add_variants(grove-study ${relay_variants} ${collector_variants} src/model/moments/partial_codec.cpp
             tests/sim/network.cpp)
set_target_properties(grove-study PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_include_directories(grove-study PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(grove-study PRIVATE grove_source grove_relay grove_collector grove_consensus ${roaring_library})
