add_executable(readings_bench readings_bench.cpp)
target_link_libraries(readings_bench PRIVATE grove_load grove_relay)
set_target_properties(readings_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)

# The predictors and coders that lost, each as the programs of a lab in build/bench/codings/<name>. The remaining
# arguments are pairs: a piece of rows/kernels.cpp, and what takes its place.
add_custom_target(codings)
function(add_coding name)
  set(folder ${PROJECT_BINARY_DIR}/bench/codings/${name})
  set(original ${PROJECT_SOURCE_DIR}/src/protocol/rows/kernels.cpp)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${original})
  file(READ ${original} code)
  while(ARGN)
    list(POP_FRONT ARGN chosen other)
    string(FIND "${code}" "${chosen}" place)
    if(place EQUAL -1)
      message(FATAL_ERROR "Cannot make the coding ${name}: kernels.cpp no longer holds `${chosen}`")
    endif()
    string(REPLACE "${chosen}" "${other}" code "${code}")
  endwhile()
  file(CONFIGURE OUTPUT ${folder}/protocol/rows/kernels.cpp CONTENT "${code}" @ONLY)
  add_library(${name}_kernels OBJECT EXCLUDE_FROM_ALL ${folder}/protocol/rows/kernels.cpp)
  target_include_directories(${name}_kernels PRIVATE ${folder} ${PROJECT_SOURCE_DIR}/src)
  set_target_properties(${name}_kernels PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  foreach(program grove grove-relay grove-lab-relays grove-collector)
    add_executable(${name}_${program} EXCLUDE_FROM_ALL $<TARGET_OBJECTS:${program}>)
    get_target_property(libraries ${program} LINK_LIBRARIES)
    target_link_libraries(${name}_${program} PRIVATE ${name}_kernels ${libraries})
    set_target_properties(${name}_${program} PROPERTIES OUTPUT_NAME ${program} RUNTIME_OUTPUT_DIRECTORY ${folder})
    add_dependencies(codings ${name}_${program})
  endforeach()
endfunction()

add_coding(previous "level_error_ < last_error_" "hn::FirstN(u16, 0)" "hn::Min(level_error_, last_error_)" "last_error_")
add_coding(smoothed "level_error_ < last_error_" "hn::FirstN(u16, lanes)" "hn::Min(level_error_, last_error_)" "level_error_")
# A prefix of 15 zeros is the escape to a whole residual.
add_coding(rice
           "hn::SaturatedSub(bit_width(residual), model.order())" "hn::Min(residual >> model.order(), all(15))"
           "model.order() + hn::SaturatedSub(excess, all(1))" "hn::IfThenElse(excess == all(15), excess, model.order())"
           "model.order() + hn::SaturatedSub(prefix_length, all(2))"
           "hn::IfThenElse(prefix_length == all(16), all(15), model.order())"
           "hn::IfThenElseZero(prefix_length > all(1), top_bit)"
           "hn::IfThenElseZero(prefix_length < all(16), (prefix_length - all(1)) * top_bit)")
