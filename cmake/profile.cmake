# Profile-guided optimization. benchmarks/update-profile writes the profile; see
# journal/compiler-profile.md. A function whose control flow has changed is compiled without it.
set(WAYBILL_PROFILE_OPTIONS)
if(WAYBILL_USE_PROFILE AND NOT WAYBILL_SANITIZERS AND CMAKE_CXX_COMPILER_ID STREQUAL Clang
   AND CMAKE_CXX_COMPILER_VERSION MATCHES "^19\\.")
  set(archive_path ${CMAKE_CURRENT_LIST_DIR}/profile.tar.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive_path})
  # The digest in the path makes a new profile a new command line.
  file(MD5 ${archive_path} digest)
  set(profile_directory ${PROJECT_BINARY_DIR}/profiles/${digest})
  file(ARCHIVE_EXTRACT INPUT ${archive_path} DESTINATION ${profile_directory})
  set(WAYBILL_PROFILE_OPTIONS
    -fprofile-use=${profile_directory}/waybill.profdata -Wno-backend-plugin
    -ffunction-sections -fsplit-machine-functions
    # The profile must not depend on the path of the checkout.
    -mllvm=-static-func-full-module-prefix=false
    # By default only the loops over rows would be hot, and not the code of a request.
    -mllvm=-profile-summary-cutoff-hot=999000
    # Code that the training rarely runs may be hot in another workload.
    -mllvm=-pgso=false)
  add_link_options(LINKER:-z,keep-text-section-prefix)
endif()
