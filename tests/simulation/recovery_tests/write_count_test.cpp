#include <gtest/gtest.h>

#include <cstdint>
#include <string>

#include "simulation/recovery_tests/latency_fixture.h"

namespace waybill {
namespace {

class WriteCountTest : public LatencyFixture, public testing::TestWithParam<uint64_t> {
 protected:
  WriteCountTest() : LatencyFixture(GetParam(), /*gateway_count=*/3) {}
};

// The fixture requires that each batch of new rows is counted as inserted.
TEST_P(WriteCountTest, RowsOfARepeatedAttemptAreNotDuplicates) {
  StartLoad(5ms, /*batch_row_count=*/5);
  int writer_change_count = 0;
  for (int index = 0; index < 6; ++index) {
    MeasureLatencies(2s);
    const std::string writer_name = GetWriterName();
    SimulatedProcess& process = GetReplica(index % 3).process;
    process.Pause();
    MeasureLatencies(400ms);
    process.Resume();
    MeasureLatencies(1s);
    writer_change_count += int{GetWriterName() != writer_name};
  }
  EXPECT_GT(writer_change_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WriteCountTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
