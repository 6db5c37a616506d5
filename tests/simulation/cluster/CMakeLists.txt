waybill_add_layer(simulated_cluster waybill_simulated_world waybill_coordinator waybill_node
                  spdlog::spdlog CLI11::CLI11 nlohmann_json::nlohmann_json)

add_library(simulator_main OBJECT main.cpp)
target_link_libraries(simulator_main PUBLIC waybill_simulated_cluster)

add_executable(waybill_simulator)
target_link_libraries(waybill_simulator PRIVATE simulator_main)
