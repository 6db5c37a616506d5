# One executable per layer: tests/unit/<layer>/*.cpp becomes <layer>_test.
foreach(layer common runtime event part manifest storage rpc coordinator replica query gateway repair recovery node cli)
  file(GLOB sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_test ${sources})
    target_include_directories(${layer}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${layer}_test PRIVATE
      waybill_${layer} waybill_simulated_world GTest::gmock GTest::gtest_main rapidcheck)
    add_test(NAME ${layer}_test COMMAND ${layer}_test)
    set_tests_properties(${layer}_test PROPERTIES TIMEOUT 900)
    waybill_run_with_sanitizers(${layer}_test ${layer}_test)
  endif()
endforeach()
target_link_libraries(repair_test PRIVATE waybill_simulated_cluster)
