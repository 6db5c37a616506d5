// A second process with a running node's name starts on a directory that is not that node's.
#include "simulation/cluster/disk_inspector.h"
#include "simulation/recovery_tests/recovery_fixture.h"
#include "storage/data_directory.h"
#include "storage/journal_format.h"
#include "storage/layout.h"
#include "support/formats.h"

namespace waybill {
namespace {

using testing::HasSubstr;

class SafetyStopTest : public RecoveryFixture {
 protected:
  // Returns the fatal error of the second process.
  std::string StartImpostor() {
    NodeOptions options{.name = owner_.GetName(),
                        .data_directory = std::string(kDataDirectory),
                        .rpc_listen_address = "impostor:7000",
                        .rpc_advertised_address = "impostor:7000",
                        .coordinator_addresses = MakeRecoverOptions().coordinator_addresses};
    const DiskSnapshot files = disk_.TakeSnapshot();
    Status error;
    auto node = std::make_unique<Node>(process_.GetRuntime(), std::move(options),
                                       [&](Status status) { error = std::move(status); });
    EXPECT_EQ(node->Start(), OkStatus());
    EXPECT_TRUE(world_.RunUntil([&] { return !error.ok(); }, 30s));
    process_.Crash();
    EXPECT_EQ(error.code(), StatusCode::kFailedPrecondition);
    EXPECT_TRUE(disk_.TakeSnapshot() == files);
    return std::string(GetMessage(error));
  }

  proto::NodeStatus GetOwnerStatus() {
    const NodeId id = Topology(topology_).FindProcessByName(owner_.GetName())->id();
    const proto::ClusterStatusResponse status = GetStatus(*ListReplicas(0)[1]);
    return *std::ranges::find(status.nodes(), id, &proto::NodeStatus::node_id);
  }

  void ExpectHalt(const std::string& first_side, const std::string& second_side) {
    EXPECT_THAT(StartImpostor(), testing::AllOf(HasSubstr(first_side), HasSubstr(second_side),
                                                HasSubstr("or an empty one")));
    RunFor(1s);
    EXPECT_TRUE(GetOwnerStatus().is_up());
    EXPECT_EQ(GetOwnerStatus().halt_reason(), "");

    StopServer(owner_);
    RunFor(100ms);
    StartImpostor();
    RunFor(3s);
    EXPECT_FALSE(GetOwnerStatus().is_up());
    EXPECT_THAT(GetOwnerStatus().halt_reason(), HasSubstr(first_side));
    StartServer(owner_);
    ExpectAllEvents();
  }

  Server& owner_ = *ListReplicas(0)[0];
  SimulatedProcess& process_ = world_.AddProcess("impostor");
  SimulatedDisk& disk_ = process_.GetDisk();
};

TEST_P(SafetyStopTest, DirectoryOfAnotherNode) {
  Server& other_node = *ListReplicas(0)[1];
  disk_.RestoreSnapshot(other_node.process.GetDisk().TakeSnapshot());
  ExpectHalt(other_node.GetName(), owner_.GetName());
}

TEST_P(SafetyStopTest, DirectoryOfAnotherCluster) {
  const ClusterId other_id = topology_.cluster_id() + 1;
  ASSERT_EQ(DataDirectory::Open(disk_, std::string(kDataDirectory))
                .value()
                ->WriteIdentity({other_id, 1, owner_.GetName()}, kLatestFormats),
            OkStatus());
  ExpectHalt(fmt::format("{:016x}", other_id), fmt::format("{:016x}", topology_.cluster_id()));
}

// Its position is beyond the log's head, which must not freeze the cluster either.
TEST_P(SafetyStopTest, JournalOfAnotherShard) {
  DiskSnapshot files = owner_.process.GetDisk().TakeSnapshot();
  proto::LogPosition position;
  position.set_index(GetFirstIndex(9));
  files.files[JoinPath(JoinPath(kDataDirectory, kManifestsDirectoryName), "77")] =
      EncodeJournalSnapshot({topology_.cluster_id(), 26, 77}, 1, Manifest(), position, {});
  disk_.RestoreSnapshot(files);
  ExpectHalt("replica 77 of shard 26", owner_.GetName());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SafetyStopTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
