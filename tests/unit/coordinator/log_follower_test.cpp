#include "coordinator/log/log_follower.h"

#include "unit/coordinator/coordinator_fixture.h"

namespace waybill {
namespace {

// Delays the reply to each read of the checkpoint, as a large one does.
class SlowCheckpointLog final : public CoordinationLog {
 public:
  SlowCheckpointLog(SimulatedLogStore& store, SimulatedProcess& process)
      : log_(store, process), clock_(process.GetRuntime().clock) {}

  Task<StatusOr<AppendResult>> Append(LogAppend append) override {
    return log_.Append(std::move(append));
  }
  Task<StatusOr<std::vector<StoredRecord>>> ReadRecords(LogIndex first_index) override {
    return log_.ReadRecords(first_index);
  }
  Task<StatusOr<Checkpoint>> ReadCheckpoint() override {
    StatusOr<Checkpoint> checkpoint = co_await log_.ReadCheckpoint();
    ++checkpoint_read_count;
    co_await SleepFor(clock_, 2s);
    co_return checkpoint;
  }

  int checkpoint_read_count = 0;

 private:
  SimulatedLog log_;
  Clock& clock_;
};

using LogFollowerTest = CoordinatorFixture;

TEST_F(LogFollowerTest, RestoreThatTrimmingOvertakesSucceedsInItsSecondAttempt) {
  StartCluster();
  StartLoad();
  world_.RunFor(1s);
  SimulatedProcess& process = world_.AddProcess("follower");
  SlowCheckpointLog log(store_, process);
  LogFollower follower(process.GetRuntime(), log, 0, {[] {}, [] {}, [](const Status&) {}});
  while (log.checkpoint_read_count <= 2 &&
         follower.GetState().GetIndex() < store_.GetContents().records.begin()->first) {
    world_.RunTask(follower.ReadRecords()).IgnoreError();
  }
  EXPECT_EQ(log.checkpoint_read_count, 2);
  EXPECT_EQ(follower.GetStopStatus(), OkStatus());
  StopLoad();
}

}  // namespace
}  // namespace waybill
