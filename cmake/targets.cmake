# Defines the library waybill_<name> from the current directory's sources, except main.cpp.
# The remaining arguments are its link dependencies.
function(waybill_add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(NOT sources)
    add_library(waybill_${name} INTERFACE)
    target_link_libraries(waybill_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(waybill_${name} STATIC ${sources})
  target_include_directories(waybill_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(waybill_${name} PUBLIC ${ARGN})
  waybill_precompile_headers(waybill_${name} ${CMAKE_CURRENT_SOURCE_DIR})
endfunction()

# A sanitizer build needs only the target sanitized_tests, and runs `ctest -L sanitized`.
add_custom_target(sanitized_tests)
function(waybill_run_with_sanitizers test_names executable)
  add_dependencies(sanitized_tests ${executable})
  set_tests_properties(${test_names} PROPERTIES LABELS sanitized)
endfunction()

# Registers a GoogleTest executable as shard_count tests, which ctest runs in parallel, and stores
# their names in names_variable.
function(waybill_add_sharded_test executable shard_count names_variable)
  set(names)
  foreach(number RANGE 1 ${shard_count})
    set(name ${executable}_${number}_of_${shard_count})
    math(EXPR index "${number} - 1")
    add_test(NAME ${name} COMMAND ${executable})
    set_tests_properties(${name} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
    list(APPEND names ${name})
  endforeach()
  set(${names_variable} ${names} PARENT_SCOPE)
endfunction()
