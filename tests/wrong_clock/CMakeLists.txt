# tests/cluster/test_retention.py preloads it.
add_library(waybill_wrong_clock MODULE wrong_clock.cpp)
set_target_properties(waybill_wrong_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
