# tests/cluster/test_io_errors.py preloads it.
add_library(waybill_failing_io MODULE failing_io.cpp)
set_target_properties(waybill_failing_io PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
