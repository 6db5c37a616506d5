#include "query/query_job.h"

#include <gtest/gtest.h>

#include <stdexcept>

#include "query/aggregate_execution.h"
#include "unit/query/query_service_fixture.h"

namespace waybill {
namespace {

// Each reading is a second after the previous one.
class AdvancingClock final : public Clock {
 public:
  TimePoint GetTime() const override { return time_ += 1s; }
  int64_t GetWallTimeUs() const override { return 0; }
  TimerId StartTimer(TimePoint, Callback) override { return {}; }
  void CancelTimer(TimerId) override {}

 private:
  mutable TimePoint time_;
};

TEST_F(QueryServiceTest, ExceptionOfAJobBecomesAnError) {
  const auto work = []() -> Status { throw std::runtime_error("no locale"); };
  EXPECT_EQ(world_.RunTask(RunQueryJob(runtime_.workers, Lane::kBackground, work)).code(),
            StatusCode::kInternal);
}

TEST_F(QueryServiceTest, SliceEndsAfterTheBlockInWhichItsTimeEnds) {
  Rows rows;
  for (int index = 0; index < 10; ++index) {
    rows.push_back(MakeRow("a", index, std::string(200 * kKiB, char('a' + index))));
  }
  snapshots_.AddPart(rows);
  QueryInput input;
  input.parts = snapshots_.SelectParts({}, input.time_range).value();
  proto::Grouping grouping;
  grouping.add_aggregates()->set_field("event_id");
  AggregateExecution execution(std::move(input), GroupTable::Create(grouping).value());
  const AdvancingClock clock;
  size_t slice_count = 0;
  while (execution.RunSlice(&clock).value()) ++slice_count;
  EXPECT_GE(slice_count, rows.size());
}

}  // namespace
}  // namespace waybill
