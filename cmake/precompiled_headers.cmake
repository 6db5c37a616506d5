# Parsing headers takes half of a source file's compile time, so a target parses those of its own
# directory once. clang-tidy runs without them, and so finds a missing include.

# Precompiles the further arguments, and the headers below directory, for target.
function(waybill_precompile_headers target directory)
  file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${directory}/*.h)
  list(TRANSFORM headers REPLACE "(.+)" "\"\\1\"")
  list(PREPEND headers ${ARGN})
  list(JOIN headers "\n#include " includes)
  # CMake's own list keeps an old modification time when it changes, so a new header would not
  # cause a rebuild.
  set(list_path ${PROJECT_BINARY_DIR}/precompiled/${target}.h)
  file(CONFIGURE OUTPUT ${list_path} CONTENT "#include @includes@\n" @ONLY)
  target_precompile_headers(${target} PRIVATE ${list_path})
endfunction()
