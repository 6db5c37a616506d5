# benchmarks/<layer>_benchmark.cpp links against that layer.
file(GLOB sources CONFIGURE_DEPENDS *_benchmark.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  string(REPLACE "_benchmark" "" layer ${name})
  add_executable(${name} ${source})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE waybill_${layer} benchmark::benchmark)
endforeach()
target_link_libraries(event_benchmark PRIVATE ZLIB::ZLIB)

add_executable(coordinator_load coordinator_load/main.cpp coordinator_load/simulated_shard.cpp)
target_include_directories(coordinator_load PRIVATE . ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(coordinator_load PRIVATE waybill_cli)

add_executable(tls_cost tls_cost.cpp)
target_link_libraries(tls_cost PRIVATE waybill_cli benchmark::benchmark)

add_executable(part_lifecycle part_lifecycle.cpp)
target_link_libraries(part_lifecycle PRIVATE waybill_query)
