# Defines the library waybill_<name> from the current directory's sources, except main.cpp.
# The remaining arguments are its link dependencies.
function(waybill_add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(waybill_${name} STATIC ${sources})
  target_include_directories(waybill_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(waybill_${name} PUBLIC ${ARGN})
  target_compile_options(waybill_${name} PRIVATE ${WAYBILL_PROFILE_OPTIONS})
  waybill_precompile_headers(waybill_${name} ${CMAKE_CURRENT_SOURCE_DIR})
endfunction()

# Fails the build of waybill_<name> if src/<name> includes a header of a layer that it does not
# link, directly or through another layer. Those layers must have been checked before.
function(waybill_check_includes name)
  set(layers ${name})
  get_target_property(libraries waybill_${name} LINK_LIBRARIES)
  list(FILTER libraries INCLUDE REGEX "^waybill_")
  foreach(library IN LISTS libraries)
    get_target_property(library_layers ${library} WAYBILL_LAYERS)
    list(APPEND layers ${library_layers})
  endforeach()
  list(REMOVE_DUPLICATES layers)
  set_target_properties(waybill_${name} PROPERTIES WAYBILL_LAYERS "${layers}")

  set(directory ${PROJECT_SOURCE_DIR}/src/${name})
  set(script ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/check_includes.cmake)
  set(stamp ${PROJECT_BINARY_DIR}/src/${name}/includes.checked)
  file(GLOB_RECURSE paths CONFIGURE_DEPENDS ${directory}/*.cpp ${directory}/*.h)
  add_custom_command(OUTPUT ${stamp}
    COMMAND ${CMAKE_COMMAND} -DDIRECTORY=${directory} "-DALLOWED_LAYERS=${layers}" -P ${script}
    COMMAND ${CMAKE_COMMAND} -E touch ${stamp}
    DEPENDS ${paths} ${script}
    VERBATIM)
  add_custom_target(waybill_${name}_includes DEPENDS ${stamp})
  add_dependencies(waybill_${name} waybill_${name}_includes)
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
