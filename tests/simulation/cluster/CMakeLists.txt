waybill_add_layer(simulated_cluster waybill_simulated_world waybill_coordinator waybill_node
                  spdlog::spdlog CLI11::CLI11 nlohmann_json::nlohmann_json)
if(NOT WAYBILL_SANITIZERS)
  # The C library's allocator makes a seed about 15% slower.
  target_link_libraries(waybill_simulated_cluster PUBLIC ${TCMALLOC_LIBRARY})
endif()

add_library(simulator_main OBJECT main.cpp)
target_link_libraries(simulator_main PUBLIC waybill_simulated_cluster)

add_executable(waybill_simulator)
target_link_libraries(waybill_simulator PRIVATE simulator_main)
