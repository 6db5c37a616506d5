# A page passes unless the low byte of its stored checksum is zero, so both outcomes are reachable.
waybill_add_mutation(unchecked_pages part part_format.cpp
  "if (checksum == page.checksum)" "if (checksum == page.checksum || page.checksum % 256 != 0)")

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(waybill_fuzzer EXCLUDE_FROM_ALL ${sources})
target_link_libraries(waybill_fuzzer PRIVATE
  mutation_unchecked_pages waybill_cli waybill_coordinator waybill_gateway waybill_storage
  waybill_simulated_world ZLIB::ZLIB)
target_link_options(waybill_fuzzer PRIVATE -fsanitize=fuzzer)

# libFuzzer needs the coverage instrumentation.
if(NOT WAYBILL_SANITIZERS MATCHES "fuzzer-no-link")
  return()
endif()

# Usage: waybill_add_fuzz_test(TARGET RUN_COUNT). Each run starts from the seeds alone.
function(waybill_add_fuzz_test target run_count)
  add_test(NAME fuzz_${target} COMMAND sh -c
    "rm -rf ${target} && mkdir ${target} && exec \"$0\" \"$@\"" $<TARGET_FILE:waybill_fuzzer>
    --target=${target} -seed=1 -runs=${run_count} -timeout=120 -malloc_limit_mb=256
    -artifact_prefix=${CMAKE_CURRENT_BINARY_DIR}/${target}- -verbosity=0 ${target})
  set_tests_properties(fuzz_${target} PROPERTIES TIMEOUT 900)
  waybill_run_with_sanitizers(fuzz_${target} waybill_fuzzer)
endfunction()

waybill_add_fuzz_test(rows 100000)
waybill_add_fuzz_test(json_batch 60000)
waybill_add_fuzz_test(csv_batch 60000)
waybill_add_fuzz_test(compressed_batch 10000)
waybill_add_fuzz_test(gzip_member 5000)
waybill_add_fuzz_test(record_reader 30000)
waybill_add_fuzz_test(mapping 30000)
waybill_add_fuzz_test(timestamp 100000)
waybill_add_fuzz_test(block 200000)
waybill_add_fuzz_test(part 15000)
waybill_add_fuzz_test(salvage 15000)
waybill_add_fuzz_test(segment 50000)
waybill_add_fuzz_test(journal 100000)
waybill_add_fuzz_test(identity 50000)
waybill_add_fuzz_test(quarantine_record 20000)
waybill_add_fuzz_test(file_name 50000)
waybill_add_fuzz_test(s3_responses 50000)
waybill_add_fuzz_test(s3_credentials 30000)
waybill_add_fuzz_test(index_page 100000)
waybill_add_fuzz_test(log_records 100000)
waybill_add_fuzz_test(checkpoint 100000)
waybill_add_fuzz_test(used_offsets 30000)
waybill_add_fuzz_test(rpc_frames 50000)
waybill_add_fuzz_test(rpc_server 30000)
waybill_add_fuzz_test(write_segments 50000)
waybill_add_fuzz_test(http_parser 60000)
waybill_add_fuzz_test(gateway 30000)
waybill_add_fuzz_test(cursor 100000)
waybill_add_fuzz_test(erasure_row 100000)
waybill_add_fuzz_test(feed_cursor 100000)
