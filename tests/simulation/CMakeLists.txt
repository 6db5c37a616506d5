add_subdirectory(world)
add_subdirectory(cluster)
include(${PROJECT_SOURCE_DIR}/cmake/mutations.cmake)

file(GLOB world_test_sources CONFIGURE_DEPENDS world_tests/*.cpp)
add_executable(simulated_world_test ${world_test_sources})
target_link_libraries(simulated_world_test PRIVATE waybill_simulated_world GTest::gtest_main)
add_test(NAME simulated_world_test COMMAND simulated_world_test)

file(GLOB recovery_test_sources CONFIGURE_DEPENDS recovery_tests/*.cpp)
add_library(recovery_test_objects OBJECT ${recovery_test_sources})
target_link_libraries(recovery_test_objects PUBLIC
  waybill_simulated_cluster GTest::gmock GTest::gtest_main)
waybill_precompile_headers(recovery_test_objects ${CMAKE_CURRENT_SOURCE_DIR}/recovery_tests
  <gmock/gmock.h> <gtest/gtest.h>)
add_executable(simulated_recovery_test)
target_link_libraries(simulated_recovery_test PRIVATE recovery_test_objects)
waybill_add_sharded_test(simulated_recovery_test 16 test_names)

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
# A resend has once overlapped the accepted loss of its event in this seed.
set(seed_arguments --seed 201177 --seeds 1)
add_test(NAME simulator_resend_beside_an_accepted_loss COMMAND waybill_simulator ${seed_arguments})

# Passes only if the mutation makes one of the tests in recovery_tests/<file_name>.cpp that match
# filter print pattern.
function(waybill_add_scripted_mutation_test mutation file_name filter pattern)
  set(executable ${file_name}_${mutation})
  add_executable(${executable}
    "$<FILTER:$<TARGET_OBJECTS:recovery_test_objects>,INCLUDE,/(${file_name}|[a-z_]+_fixture)[.]cpp>")
  target_link_libraries(${executable} PRIVATE
    mutation_${mutation} waybill_simulated_cluster GTest::gmock GTest::gtest_main)
  add_test(NAME simulator_detects_${mutation}
    COMMAND ${executable} --gtest_fail_fast --gtest_filter=${filter} ${ARGN})
  set_tests_properties(simulator_detects_${mutation} PROPERTIES PASS_REGULAR_EXPRESSION ${pattern})
endfunction()

foreach(mutation undated_reply undated_heartbeat gateway_time_only unconfirmed_time
    undetected_stopped_clock)
  waybill_add_scripted_mutation_test(${mutation} cluster_clock_test -*/0 "wrong cluster time")
endforeach()
foreach(mutation first_segment_counts last_segment_wins no_further_receipts no_unknown_relay_outcome)
  waybill_add_scripted_mutation_test(${mutation} relay_test RelayTest.*:*FailedRelayTest.*
    "wrong (count|order)")
endforeach()
foreach(mutation no_attach_overlap_check no_attach_head no_occupied_ranges)
  waybill_add_scripted_mutation_test(${mutation} attach_test *BesideResends* "a duplicate event")
endforeach()
waybill_add_scripted_mutation_test(attach_as_merge attach_test *AttachBesideMergesTest*
  "a duplicate event")
waybill_add_scripted_mutation_test(no_attach_sync attach_test *UnmergedAttachTest*
  "an attach is not durable")
waybill_add_scripted_mutation_test(no_loss_check accepted_loss_test * "a lost event is acknowledged")
waybill_add_scripted_mutation_test(no_sent_mark repeated_write_count_test *Requeued*
  "may be stored is refused")
set(pattern "a read lacks an acknowledged event")
# In some seeds only the final check notices the loss, so a failed seed must not end the run.
waybill_add_scripted_mutation_test(no_undecided_part_wait undecided_parts_test
  *.OldLogAfterThePowerLossOfASite/* ${pattern} --gtest_fail_fast=0)
waybill_add_scripted_mutation_test(no_log_suspicion undecided_parts_test
  *.SuspectLogUnderRunningCoordinators/* ${pattern})
foreach(mutation unconditional_erasures no_erasure_conflict)
  waybill_add_scripted_mutation_test(${mutation} restored_erasure_test * "an event is lost")
endforeach()
waybill_add_scripted_mutation_test(no_erasure_order unproven_erasure_test *NoCoveredEvent*
  "an event follows its erasure")
foreach(mutation unverified_index no_directory_reset)
  waybill_add_scripted_mutation_test(${mutation} index_test * ${pattern})
endforeach()

add_subdirectory(mixed_version)
