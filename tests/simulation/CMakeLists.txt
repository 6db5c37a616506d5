add_subdirectory(world)
add_subdirectory(cluster)
include(${PROJECT_SOURCE_DIR}/cmake/mutations.cmake)

file(GLOB world_test_sources CONFIGURE_DEPENDS world_tests/*.cpp)
add_executable(simulated_world_test ${world_test_sources})
target_link_libraries(simulated_world_test PRIVATE waybill_simulated_world GTest::gtest_main)
add_test(NAME simulated_world_test COMMAND simulated_world_test)

file(GLOB recovery_test_sources CONFIGURE_DEPENDS recovery_tests/*.cpp)
add_executable(simulated_recovery_test ${recovery_test_sources})
target_link_libraries(simulated_recovery_test PRIVATE
  waybill_simulated_cluster GTest::gmock GTest::gtest_main)
waybill_add_sharded_test(simulated_recovery_test 8 test_names)

set(simulator_main simulator_main)
set(seed_arguments --seed 1 --seeds 1000)
add_test(NAME simulator_seeds COMMAND waybill_simulator ${seed_arguments} --require-counters)
set_tests_properties(simulator_seeds PROPERTIES TIMEOUT 1800)

if(WAYBILL_SANITIZERS)
  add_test(NAME simulator_sanitized_seeds COMMAND waybill_simulator --seed 1 --seeds 30)
  waybill_run_with_sanitizers(simulator_sanitized_seeds waybill_simulator)
endif()

add_executable(waybill_commit_latency commit_latency.cpp)
target_link_libraries(waybill_commit_latency PRIVATE waybill_simulated_cluster CLI11::CLI11)

add_executable(simulator_replay_test replay_test.cpp)
target_link_libraries(simulator_replay_test PRIVATE waybill_simulated_cluster GTest::gtest_main)
add_test(NAME simulator_replay_test COMMAND simulator_replay_test)
# Verbose seeds run one at a time.
foreach(seed RANGE 1 31 10)
  add_test(NAME simulator_replay_across_processes_${seed}
    COMMAND ${CMAKE_COMMAND} -DSIMULATOR=$<TARGET_FILE:waybill_simulator> -DFIRST_SEED=${seed}
            -P ${CMAKE_CURRENT_SOURCE_DIR}/replay_test.cmake)
endforeach()

# Passes only if one of the seeds makes the named safety check fail. Any further arguments are
# mutations of a second safeguard.
function(waybill_add_mutation_test mutation check)
  add_executable(waybill_simulator_${mutation})
  target_link_libraries(waybill_simulator_${mutation} PRIVATE
    mutation_${mutation} ${ARGN} ${simulator_main})
  set(pattern "safety violation .${check}.:")
  add_test(NAME simulator_detects_${mutation}
    COMMAND waybill_simulator_${mutation} ${seed_arguments} --stop-at ${pattern})
  set_tests_properties(simulator_detects_${mutation} PROPERTIES
    TIMEOUT 1800 PASS_REGULAR_EXPRESSION ${pattern})
endfunction()

waybill_add_mutation_test(no_segment_sync "durability")
waybill_add_mutation_test(no_head_check "exactly once")
waybill_add_mutation_test(no_chain_duplicate_check "(exactly once|commit order)")
waybill_add_mutation_test(no_pending_head "(exactly once|commit order)")
waybill_add_mutation_test(no_rising_version "commit order")
waybill_add_mutation_test(no_rising_order "commit order")
waybill_add_mutation_test(no_order_lowering "restored order")
waybill_add_mutation_test(uncommitted_order "commit order")
waybill_add_mutation_test(kept_recent_rows "read (content|order)")
waybill_add_mutation_test(no_read_erasures "erased read")
waybill_add_mutation_test(no_read_reorders "read freshness")
waybill_add_mutation_test(no_segment_discard "erased bytes")
waybill_add_mutation_test(skipped_feed_version "feed")
waybill_add_mutation_test(single_holder "durability")
waybill_add_mutation_test(always_current "currency")
waybill_add_mutation_test(no_quarantine "(quarantine|deletion)")
waybill_add_mutation_test(no_recovery_restore "log loss" mutation_no_part_reinsertion)
waybill_add_mutation_test(no_part_census "log loss")
waybill_add_mutation_test(no_pending_check "pending part")
waybill_add_mutation_test(early_release "release")
waybill_add_mutation_test(no_read_cutoff "expired read")
waybill_add_mutation_test(no_drift_margin "read freshness")
waybill_add_mutation_test(no_write_cutoff "expired write")
waybill_add_mutation_test(assumed_group_outcome "(acknowledgement|durability)")
waybill_add_mutation_test(recreated_download "backup" mutation_no_publish_lock)
# About one seed in 200 detects it, and the test ends at the first.
set(seed_arguments --seed 1 --seeds 5000)
waybill_add_mutation_test(no_segment_path_check "durability")

add_library(cluster_clock_test_objects OBJECT
  recovery_tests/cluster_clock_test.cpp recovery_tests/recovery_fixture.cpp)
target_link_libraries(cluster_clock_test_objects PUBLIC
  waybill_simulated_cluster GTest::gmock GTest::gtest_main)
foreach(mutation undated_reply undated_heartbeat gateway_time_only unconfirmed_time
    undetected_stopped_clock)
  add_executable(cluster_clock_test_${mutation})
  target_link_libraries(cluster_clock_test_${mutation} PRIVATE
    mutation_${mutation} cluster_clock_test_objects)
  add_test(NAME simulator_detects_${mutation}
    COMMAND cluster_clock_test_${mutation} --gtest_fail_fast --gtest_filter=-*/0)
  set_tests_properties(simulator_detects_${mutation} PROPERTIES
    PASS_REGULAR_EXPRESSION "wrong cluster time")
endforeach()

# Passes only if the mutation makes a read in the named UndecidedPartsTest lack an event.
function(waybill_add_undecided_parts_mutation_test mutation test_name)
  add_executable(simulated_recovery_test_${mutation}
    recovery_tests/recovery_fixture.cpp recovery_tests/undecided_parts_test.cpp)
  target_link_libraries(simulated_recovery_test_${mutation} PRIVATE
    mutation_${mutation} waybill_simulated_cluster GTest::gmock GTest::gtest_main)
  set_target_properties(simulated_recovery_test_${mutation} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  add_test(NAME simulator_detects_${mutation}
    COMMAND simulated_recovery_test_${mutation} --gtest_fail_fast --gtest_filter=*.${test_name}/*)
  set_tests_properties(simulator_detects_${mutation} PROPERTIES
    PASS_REGULAR_EXPRESSION "a read lacks an acknowledged event")
endfunction()

waybill_add_undecided_parts_mutation_test(no_undecided_part_wait OldLogAfterThePowerLossOfASite)
waybill_add_undecided_parts_mutation_test(no_log_suspicion SuspectLogUnderRunningCoordinators)

add_library(relay_test_objects OBJECT recovery_tests/relay_test.cpp recovery_tests/relay_fixture.cpp)
target_link_libraries(relay_test_objects PUBLIC waybill_simulated_cluster GTest::gmock GTest::gtest_main)
foreach(mutation first_segment_counts last_segment_wins no_further_receipts no_unknown_relay_outcome)
  add_executable(relay_test_${mutation})
  target_link_libraries(relay_test_${mutation} PRIVATE mutation_${mutation} relay_test_objects)
  add_test(NAME simulator_detects_${mutation}
    COMMAND relay_test_${mutation} --gtest_fail_fast --gtest_filter=RelayTest.*:*FailedRelayTest.*)
  set_tests_properties(simulator_detects_${mutation} PROPERTIES PASS_REGULAR_EXPRESSION "wrong (count|order)")
endforeach()

add_library(attach_test_objects OBJECT recovery_tests/attach_test.cpp
  recovery_tests/operation_fixture.cpp recovery_tests/recovery_fixture.cpp)
target_link_libraries(attach_test_objects PUBLIC waybill_simulated_cluster GTest::gmock GTest::gtest_main)
set_target_properties(attach_test_objects PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
foreach(mutation no_attach_overlap_check no_attach_head no_occupied_ranges)
  add_executable(attach_test_${mutation})
  target_link_libraries(attach_test_${mutation} PRIVATE mutation_${mutation} attach_test_objects)
  add_test(NAME simulator_detects_${mutation}
    COMMAND attach_test_${mutation} --gtest_fail_fast --gtest_filter=*BesideResends*)
  set_tests_properties(simulator_detects_${mutation} PROPERTIES
    PASS_REGULAR_EXPRESSION "a duplicate event")
endforeach()

add_library(index_test_objects OBJECT recovery_tests/index_test.cpp
  recovery_tests/operation_fixture.cpp recovery_tests/recovery_fixture.cpp)
target_link_libraries(index_test_objects PUBLIC waybill_simulated_cluster GTest::gmock GTest::gtest_main)
set_target_properties(index_test_objects PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
foreach(mutation unverified_index no_directory_reset)
  add_executable(index_test_${mutation})
  target_link_libraries(index_test_${mutation} PRIVATE mutation_${mutation} index_test_objects)
  add_test(NAME simulator_detects_${mutation} COMMAND index_test_${mutation} --gtest_fail_fast)
  set_tests_properties(simulator_detects_${mutation} PROPERTIES
    PASS_REGULAR_EXPRESSION "a read lacks an acknowledged event")
endforeach()

add_subdirectory(mixed_version)
