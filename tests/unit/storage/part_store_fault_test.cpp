// Runs a random workload against a model, with a fault at each disk mutation in turn.

#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

using testing::Contains;
using testing::IsEmpty;

constexpr uint64_t kSeedCount = 6;
constexpr int kOperationCount = 120;

struct PartModel {
  PartPointer part;
  uint64_t removal_count = 0;
  bool is_staged = false;
  bool is_durable = false;  // Reported durable, and not removed since.
  bool is_deleted = false;  // The last operation was DeletePart.
  bool was_quarantined = false;
  bool must_be_preserved = false;  // Quarantined while durable.
};

// Few ids, so that operations on one id overlap.
class Workload : public StoreFixture {
 public:
  explicit Workload(uint64_t seed) : StoreFixture(seed), random_(seed) {
    options.segment_bytes = 16 * kKiB;
    options.max_segment_part_bytes = 6 * kKiB;
    options.spill_delay = 100ms;
    process.GetWorkerOptions().long_job_delay_probability = 0.1;
    process.GetWorkerOptions().long_job_delay = {1ms, 50ms};
    for (uint64_t sequence = 1; sequence <= 10; ++sequence) {
      models_.push_back({.part = MakeTestPart(sequence, sequence * 700)});
    }
    process.SetCrashHandler([this] {
      if (store) residual_parts_ = store->ListResidualParts();
      tasks_.CancelTasks();
      store.reset();
    });
    OpenStore();
  }

  // Returns after the background work has finished, or at a crash or a sync failure.
  void RunOperations() {
    tasks_.Spawn(IssueOperations());
    std::ignore = world.RunUntil([this] { return !store || !sync_failures.empty(); }, 15s);
  }

  void CheckRecoveredParts() {
    for (const PartModel& model : models_) {
      SCOPED_TRACE(FormatPartId(model.part->GetInfo().id));
      const bool is_stored = store->HasPart(model.part->GetInfo().id);
      EXPECT_EQ(HasIntactPart(model.part), is_stored);
      EXPECT_TRUE(is_stored || !model.is_durable);
      EXPECT_TRUE(is_stored || !model.must_be_preserved || IsQuarantined(model.part));
    }
  }

  void CheckResidualParts() {
    for (const PartModel& model : models_) {
      const PartId id = model.part->GetInfo().id;
      if (model.is_deleted && !model.was_quarantined && store->HasPart(id)) {
        EXPECT_THAT(residual_parts_, Contains(id));
      }
    }
  }

  // Everything that Open reports must survive a power loss.
  void CheckRecoveryIsDurable() {
    const std::vector<PartId> recovered = store->ListParts();
    RestartAfterPowerLoss();
    EXPECT_THAT(store->ListParts(), testing::IsSupersetOf(recovered));
    CheckRecoveredParts();
  }

  void CheckStoreIsWritableAndLeaksNoFile() {
    for (const PartModel& model : models_) {
      EXPECT_OK(AddDurably(MakeTestPart(100 + model.part->GetInfo().byte_count, 100)));
    }
    for (const PartId id : store->ListParts()) store->DeletePart(id);
    world.RunFor(5s);
    EXPECT_THAT(ListFiles("parts"), IsEmpty());
    EXPECT_THAT(ListFiles("staging"), IsEmpty());
    EXPECT_LE(ListFiles("segments").size(), 3);
  }

 private:
  Task<> IssueOperations() {
    for (int index = 0; index < kOperationCount; ++index) {
      PartModel& model = random_.DrawElement(models_);
      const size_t choice = random_.DrawIndex(10);
      if (choice < 4) {
        tasks_.Spawn(AddPart(model));
      } else if (choice < 6) {
        if (!model.is_staged) tasks_.Spawn(PublishPart(model));
      } else {
        RemovePart(model, /*is_quarantined=*/choice == 9);
      }
      co_await SleepFor(process.GetRuntime().clock,
                        random_.DrawChoice<Duration>({0ms, 100us, 1ms, 5ms, 60ms}));
    }
  }

  // The store gets a copy, because the model's reference would delay the removal of the file.
  Task<> AddPart(PartModel& model) {
    const auto stored =
        store->AddPart(Part::OpenFromMemory(std::string(model.part->GetMemoryBytes())).value());
    if (stored.ok()) co_await RecordOutcome(model, store->WaitUntilDurable(*stored));
  }

  Task<> PublishPart(PartModel& model) {
    model.is_staged = true;
    auto stage_part = [staging = store->GetStagingArea(), part = model.part] {
      Status status = StageTestPart(staging, *part);
      if (!status.ok()) staging.DiscardFile(part->GetInfo().id);
      return status;
    };
    if ((co_await RunOnWorker(process.GetRuntime().workers, Lane::kBackground, stage_part)).ok()) {
      co_await RecordOutcome(model, store->PublishParts({model.part->GetInfo()}));
    }
    model.is_staged = false;
  }

  static Task<> RecordOutcome(PartModel& model, Task<Status> write) {
    model.is_deleted = false;
    const uint64_t removal_count = model.removal_count;
    if ((co_await write).ok() && model.removal_count == removal_count) model.is_durable = true;
  }

  void RemovePart(PartModel& model, bool is_quarantined) {
    const PartId id = model.part->GetInfo().id;
    if (is_quarantined) {
      store->QuarantinePart(id, {kTestShardId, QuarantineReason::kUnknown, ""});
    } else {
      store->DeletePart(id);
    }
    EXPECT_FALSE(store->HasPart(id));
    ++model.removal_count;
    model.must_be_preserved |= is_quarantined && model.is_durable;
    model.was_quarantined |= is_quarantined;
    model.is_deleted = !is_quarantined;
    model.is_durable = false;
  }

  Random random_;
  std::vector<PartModel> models_;
  std::vector<PartId> residual_parts_;
  TaskScope tasks_;
};

class PartStoreFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  static uint64_t CountMutations() {
    Workload workload(GetParam());
    const uint64_t initial_count = workload.disk.GetMutationCount();
    workload.RunOperations();
    workload.CheckRecoveredParts();
    const uint64_t mutation_count = workload.disk.GetMutationCount() - initial_count;
    EXPECT_GT(mutation_count, 200);
    return mutation_count;
  }

  static void CrashAtEveryMutation(CrashKind kind) {
    const uint64_t mutation_count = CountMutations();
    for (uint64_t index = 0; index < mutation_count && !HasFailure(); ++index) {
      SCOPED_TRACE(index);
      Workload workload(GetParam());
      workload.process.ArmCrash(index, kind);
      workload.RunOperations();
      ASSERT_EQ(workload.process.GetCrashCount(), 1);
      workload.OpenStore();
      workload.CheckRecoveredParts();
      workload.CheckResidualParts();
      workload.CheckRecoveryIsDurable();
      workload.CheckStoreIsWritableAndLeaksNoFile();
    }
  }
};

TEST_P(PartStoreFaultTest, PowerLossAtEveryMutation) {
  CrashAtEveryMutation(CrashKind::kPowerLoss);
}

TEST_P(PartStoreFaultTest, ProcessCrashAtEveryMutation) {
  CrashAtEveryMutation(CrashKind::kProcess);
}

TEST_P(PartStoreFaultTest, IoErrorAtEveryMutation) {
  const uint64_t mutation_count = CountMutations();
  uint64_t sync_failure_count = 0;
  for (uint64_t index = 0; index < mutation_count && !HasFailure(); ++index) {
    SCOPED_TRACE(index);
    Workload workload(GetParam());
    workload.disk.FailMutation(index, absl::InternalError("injected"));
    workload.RunOperations();
    if (workload.sync_failures.empty()) {
      workload.CheckRecoveredParts();
      EXPECT_OK(workload.AddDurably(MakeTestPart(99)));
      workload.process.LosePower();
    } else {
      ++sync_failure_count;
      workload.process.Crash();
    }
    workload.OpenStore();
    workload.CheckRecoveredParts();
    workload.CheckRecoveryIsDurable();
  }
  EXPECT_GT(sync_failure_count, 0);
  EXPECT_LT(sync_failure_count, mutation_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartStoreFaultTest, testing::Range<uint64_t>(1, kSeedCount + 1));

}  // namespace
}  // namespace waybill
