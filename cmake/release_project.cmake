# The CMAKE_PROJECT_INCLUDE of an earlier release's build. It changes only the compile time.
include(${CMAKE_CURRENT_LIST_DIR}/precompiled_headers.cmake)

function(waybill_precompile_release_headers)
  file(GLOB layers RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*)
  # Release 3 defines EtcdLeadership twice, so the headers of its cli do not compile together.
  list(REMOVE_ITEM layers cli)
  waybill_precompile_headers(waybill_cli ${PROJECT_SOURCE_DIR}/src/cli/client)
  foreach(layer IN LISTS layers)
    waybill_precompile_headers(waybill_${layer} ${PROJECT_SOURCE_DIR}/src/${layer})
  endforeach()
endfunction()
# Later releases precompile their own.
if(PROJECT_VERSION_MAJOR LESS 4)
  cmake_language(DEFER CALL waybill_precompile_release_headers)
endif()
