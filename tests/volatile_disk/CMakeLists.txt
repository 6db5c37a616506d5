# The programs of tests/cluster/test_power_loss.py.
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
add_executable(waybill_volatile_disk main.cpp)
target_link_libraries(waybill_volatile_disk PRIVATE CLI11::CLI11 PkgConfig::fuse)

# Defines the executable waybill_<name>: waybill with the mutations in the remaining arguments.
function(waybill_add_variant name)
  list(TRANSFORM ARGN PREPEND mutation_ OUTPUT_VARIABLE mutations)
  add_executable(waybill_${name} ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
  target_link_libraries(waybill_${name} PRIVATE ${mutations} waybill_cli)
  set_target_properties(waybill_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
endfunction()

waybill_add_variant(no_segment_sync no_uring_sync no_segment_sync)
waybill_add_variant(no_part_sync no_merge_output_sync no_fetched_part_sync)
# For tests/cluster/test_backup_faults.py.
waybill_add_variant(recreated_download recreated_download no_publish_lock)
# For tests/cluster/test_random_lasting_faults.py.
waybill_add_variant(long_staleness long_staleness)
