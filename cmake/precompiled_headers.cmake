# Parsing headers takes half of a source file's compile time, so a target parses those of its own
# directory once. clang-tidy runs without them, and so finds a missing include.

# Precompiles the further arguments, and the headers below directory, for target.
function(waybill_precompile_headers target directory)
  file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${directory}/*.h)
  target_precompile_headers(${target} PRIVATE ${ARGN} ${headers})
endfunction()
