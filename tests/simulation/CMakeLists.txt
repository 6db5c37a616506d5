add_subdirectory(world)

file(GLOB world_test_sources CONFIGURE_DEPENDS world_tests/*.cpp)
add_executable(simulated_world_test ${world_test_sources})
target_link_libraries(simulated_world_test PRIVATE waybill_simulated_world GTest::gtest_main)
add_test(NAME simulated_world_test COMMAND simulated_world_test)
