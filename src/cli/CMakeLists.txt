waybill_add_layer(cli waybill_server CLI11::CLI11 tomlplusplus::tomlplusplus PkgConfig::rdkafka)

add_executable(waybill main.cpp)
target_link_libraries(waybill PRIVATE waybill_cli)
# For MapExecutableWithHugePages.
target_link_options(waybill PRIVATE LINKER:-z,max-page-size=2097152,-z,separate-loadable-segments
                                    LINKER:-T,${CMAKE_CURRENT_SOURCE_DIR}/huge_pages.ld)
if(NOT WAYBILL_SANITIZERS) # A sanitizer brings its own allocator.
  target_link_libraries(waybill PRIVATE ${TCMALLOC_LIBRARY})
  target_compile_definitions(waybill PRIVATE WAYBILL_USE_TCMALLOC)
endif()
