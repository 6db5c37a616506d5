# Defines the library release1: the nodes and coordinators of release_commit, whose files are
# release_files, in the namespace release1. The target release1_headers only generates its headers.
set(include_directory ${CMAKE_CURRENT_BINARY_DIR}/extracted)
set(directory ${include_directory}/release1)
list(TRANSFORM release_files REPLACE "^src/" "")
list(TRANSFORM release_files PREPEND ${directory}/)
set(extract_script ${CMAKE_CURRENT_LIST_DIR}/extract_release.sh)
add_custom_command(OUTPUT ${release_files}
  COMMAND ${extract_script} ${PROJECT_SOURCE_DIR} ${release_commit} ${directory}
  DEPENDS ${extract_script}
  VERBATIM)

function(waybill_select_release_files variable pattern)
  list(FILTER release_files INCLUDE REGEX "/release1/${pattern}$")
  list(FILTER release_files EXCLUDE REGEX "/release1/(cli/|[a-z]+/etcd)")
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
add_custom_target(release1_headers DEPENDS ${message_headers} ${embedded_files})

# The simulator replaces all of the runtime except its coroutines.
waybill_select_release_files(sources ".*\\.cpp")
list(FILTER sources EXCLUDE REGEX "/release1/runtime/")
add_library(release1 STATIC
  ${sources} ${message_sources} ${directory}/runtime/signal.cpp ${directory}/runtime/task.cpp)
add_dependencies(release1 release1_headers)
target_include_directories(release1 SYSTEM PUBLIC ${include_directory})
target_compile_options(release1 PRIVATE -w)
set_source_files_properties(${directory}/common/version.cpp PROPERTIES
  COMPILE_DEFINITIONS WAYBILL_BINARY_VERSION="0.1.0")
set_target_properties(release1 PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_link_libraries(release1 PUBLIC
  absl::btree absl::flat_hash_map absl::flat_hash_set absl::status absl::statusor absl::strings
  absl::time Boost::headers fmt::fmt nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::isal
  PkgConfig::lz4 PkgConfig::prometheus PkgConfig::xxhash PkgConfig::zstd protobuf::libprotobuf
  simdjson::simdjson)
