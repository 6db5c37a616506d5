# Defines the library previous_release: the nodes and coordinators of release_commit, whose files
# are release_files, in the namespace previous_release. The target previous_release_headers only
# generates its headers.
set(include_directory ${CMAKE_CURRENT_BINARY_DIR}/extracted)
set(directory ${include_directory}/previous_release)
list(TRANSFORM release_files REPLACE "^src/" "")
list(TRANSFORM release_files PREPEND ${directory}/)
set(extract_script ${CMAKE_CURRENT_LIST_DIR}/extract_release.sh)
add_custom_command(OUTPUT ${release_files}
  COMMAND ${extract_script} ${PROJECT_SOURCE_DIR} ${release_commit} ${directory}
  DEPENDS ${extract_script}
  VERBATIM)

function(waybill_select_release_files variable pattern)
  list(FILTER release_files INCLUDE REGEX "/previous_release/${pattern}$")
  list(FILTER release_files EXCLUDE REGEX "/previous_release/(cli/|[a-z]+/etcd)")
  set(${variable} ${release_files} PARENT_SCOPE)
endfunction()

waybill_select_release_files(definitions "proto/.*\\.proto")
list(TRANSFORM definitions REPLACE "\\.proto$" ".pb.cc" OUTPUT_VARIABLE message_sources)
list(TRANSFORM definitions REPLACE "\\.proto$" ".pb.h" OUTPUT_VARIABLE message_headers)
add_custom_command(OUTPUT ${message_sources} ${message_headers}
  COMMAND protobuf::protoc -I ${include_directory} --cpp_out ${include_directory} ${definitions}
  DEPENDS ${definitions}
  VERBATIM)

waybill_select_release_files(page_files "gateway/ui/.*\\.(html|css|js|svg)")
set(embedded_files ${directory}/gateway/operator_page_files.inc)
add_custom_command(OUTPUT ${embedded_files}
  COMMAND ${CMAKE_COMMAND} "-DFILES=${page_files}" -DOUTPUT=${embedded_files}
          -P ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake
  DEPENDS ${page_files}
  VERBATIM)
add_custom_target(previous_release_headers DEPENDS ${message_headers} ${embedded_files})

# The simulator replaces the parts of the runtime that call the operating system.
waybill_select_release_files(sources ".*\\.cpp")
list(FILTER sources EXCLUDE REGEX
  "/runtime/(event_loop|host_|message_|posix_|reactor|socket_|system_|tcp_|thread|uring_)")
add_library(previous_release STATIC ${sources} ${message_sources})
add_dependencies(previous_release previous_release_headers)
target_include_directories(previous_release SYSTEM PUBLIC ${include_directory})
target_compile_options(previous_release PRIVATE -w)
# The gateway and the coordinator each have a RequestHandler, so their headers cannot be combined.
waybill_select_release_files(headers "replica/.*\\.h")
target_precompile_headers(previous_release PRIVATE ${headers})
set_source_files_properties(${message_sources} ${directory}/event/zone_loader.cpp PROPERTIES
  SKIP_PRECOMPILE_HEADERS ON)
set_source_files_properties(${directory}/common/version.cpp PROPERTIES
  COMPILE_DEFINITIONS
  "WAYBILL_BINARY_VERSION=\"${release_number}.0.0\";WAYBILL_MAJOR_VERSION=${release_number}")
# Abseil has one such hook for each executable, and the current release defines it.
set_source_files_properties(${directory}/event/zone_loader.cpp PROPERTIES
  COMPILE_DEFINITIONS zone_info_source_factory=unused_zone_info_source_factory)
set_target_properties(previous_release PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_link_libraries(previous_release PUBLIC
  absl::btree absl::flat_hash_map absl::flat_hash_set absl::status absl::statusor absl::strings
  absl::time Boost::headers fmt::fmt nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::isal
  PkgConfig::lz4 PkgConfig::prometheus PkgConfig::xxhash PkgConfig::zstd protobuf::libprotobuf
  simdjson::simdjson)
