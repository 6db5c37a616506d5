waybill_add_layer(common absl::status absl::statusor absl::cord absl::btree absl::flat_hash_map absl::flat_hash_set fmt::fmt Boost::headers PkgConfig::xxhash)
target_compile_definitions(waybill_common PRIVATE WAYBILL_BINARY_VERSION="${PROJECT_VERSION}"
                                                  WAYBILL_MAJOR_VERSION=${PROJECT_VERSION_MAJOR})
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(hash_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2
                                                       SKIP_PRECOMPILE_HEADERS ON)
endif()
