# Not part of the default build, since it edits copies of the core: ninja -C build grove-study
find_library(roaring_library roaring)
if(NOT roaring_library)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(file src/relay/tree_merger.cpp src/relay/forwarder.cpp src/collector/orders.cpp
             src/moments/partial_codec.cpp tests/sim/network.cpp)
  cmake_path(GET file FILENAME name)
  set(variant ${CMAKE_CURRENT_BINARY_DIR}/${name})
  add_custom_command(OUTPUT ${variant} DEPENDS ${PROJECT_SOURCE_DIR}/${file} variants.cmake
                     COMMAND ${CMAKE_COMMAND} -Doriginal=${PROJECT_SOURCE_DIR}/${file} -Dvariant=${variant}
                             -P ${CMAKE_CURRENT_SOURCE_DIR}/variants.cmake)
  list(APPEND sources ${variant})
endforeach()

add_executable(grove-study EXCLUDE_FROM_ALL ${sources})
set_target_properties(grove-study PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_include_directories(grove-study PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(grove-study PRIVATE grove_source grove_relay grove_collector grove_consensus ${roaring_library})
