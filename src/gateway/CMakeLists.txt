waybill_add_layer(gateway waybill_http waybill_router OpenSSL::Crypto)

# endpoint_page.cpp includes the files of ui/.
file(GLOB page_files CONFIGURE_DEPENDS ui/*.html ui/*.css ui/*.js ui/*.svg)
set(embed_script ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
set(embedded_files ${CMAKE_CURRENT_BINARY_DIR}/operator_page_files.inc)
add_custom_command(OUTPUT ${embedded_files}
  COMMAND ${CMAKE_COMMAND} "-DFILES=${page_files}" -DOUTPUT=${embedded_files} -P ${embed_script}
  DEPENDS ${page_files} ${embed_script}
  VERBATIM)
add_custom_target(waybill_page_files DEPENDS ${embedded_files})
add_dependencies(waybill_gateway waybill_page_files)
set_source_files_properties(endpoints/endpoint_page.cpp PROPERTIES
  INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})
