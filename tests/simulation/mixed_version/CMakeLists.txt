set(release_list ${PROJECT_SOURCE_DIR}/tests/releases.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${release_list})
math(EXPR release_number "${PROJECT_VERSION_MAJOR} - 1")
file(STRINGS ${release_list} release_commit REGEX "^${release_number} ")
string(REGEX REPLACE "^[0-9]+ " "" release_commit ${release_commit})
execute_process(COMMAND git -C ${PROJECT_SOURCE_DIR} ls-tree -r --name-only ${release_commit} src proto
  OUTPUT_VARIABLE release_files OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
if(NOT release_files)
  # Everything else builds without the git history. This test then fails with git's error.
  add_test(NAME simulator_mixed_version_seeds
    COMMAND git -C ${PROJECT_SOURCE_DIR} cat-file -t ${release_commit})
  return()
endif()
string(REPLACE "\n" ";" release_files ${release_files})
include(previous_release.cmake)

waybill_add_layer(simulated_upgrade waybill_simulated_cluster previous_release)
add_library(mixed_simulator_main OBJECT main.cpp)
target_link_libraries(mixed_simulator_main PUBLIC waybill_simulated_upgrade)
add_executable(waybill_mixed_simulator)
target_link_libraries(waybill_mixed_simulator PRIVATE mixed_simulator_main)

set(seed_arguments --seed 1 --seeds 200)
add_test(NAME simulator_mixed_version_seeds
  COMMAND waybill_mixed_simulator ${seed_arguments} --require-counters)
set_tests_properties(simulator_mixed_version_seeds PROPERTIES TIMEOUT 1800)

set(simulator_main mixed_simulator_main)
waybill_add_mutation_test(early_log_format "early format")
waybill_add_mutation_test(early_part_format "early format")
waybill_add_mutation_test(early_metadata_format "early format")
waybill_add_mutation_test(unchecked_finalize "finalize")

add_executable(previous_release_overload_test ../previous_release_overload_test.cpp)
target_link_libraries(previous_release_overload_test PRIVATE
  waybill_simulated_upgrade GTest::gmock GTest::gtest_main)
add_test(NAME previous_release_overload_test COMMAND previous_release_overload_test)
