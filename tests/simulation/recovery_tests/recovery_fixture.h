#pragma once

#include <gmock/gmock.h>

#include <set>

#include "recovery/recover.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/cluster/simulation_logger.h"

namespace waybill {

// A cluster with the options that the seed draws, under a load that records each acknowledgement
// and checks each read. A crashed server restarts unless it was stopped.
class RecoveryFixture : public testing::TestWithParam<uint64_t> {
 protected:
  // adjust_scenario, if set, changes what the seed has drawn.
  explicit RecoveryFixture(const std::function<void(Scenario&)>& adjust_scenario = nullptr);
  ~RecoveryFixture() override;

  void RunFor(Duration duration) { world_.RunFor(duration); }
  void WaitUntilReady();
  void StopServer(Server& server, CrashKind kind = CrashKind::kPowerLoss);
  void StartServer(Server& server);
  // Cuts the power of every server, replaces the log, and starts the servers that were running.
  void RestartOnLog(LogContents contents);
  // One node for each shard, as far as that leaves every shard two replicas.
  std::vector<Server*> SelectOneReplicaPerShard();
  std::vector<Server*> ListReplicas(int shard_index);

  RecoverOptions MakeRecoverOptions();
  Task<StatusOr<RecoverResult>> StartRecovery(RecoverOptions options);
  StatusOr<RecoverResult> Recover() { return world_.RunTask(StartRecovery(MakeRecoverOptions())); }

  void StopLoad();
  // After a rollback of the log, the last token may name an index that no record has yet.
  void ForgetToken() { token_index_ = 0; }
  // Returns whether the new events were acknowledged.
  Task<bool> WriteEvents(Server& gateway);
  StatusOr<uint64_t> CountEvents(Server& gateway, proto::Consistency consistency);
  proto::ClusterStatusResponse GetStatus(Server& gateway);
  Server& DrawRunningNode();
  // Stops the load, and requires each acknowledged event exactly once, and no event that was never
  // sent.
  void ExpectAllEvents();

  World world_;
  SimulationLogger logger_;
  Scenario scenario_;
  Verdict verdict_;
  SimulatedCluster cluster_;
  SimulatedLogStore& log_store_;
  std::set<std::string> acknowledged_rows_;
  std::set<std::string> sent_rows_;
  proto::Topology topology_;
  bool has_planted_duplicates_ = false;

 private:
  Task<> RunWriter();
  Task<> RunReader();
  Task<StatusOr<uint64_t>> StartCount(Server& gateway, proto::Consistency consistency);

  SimulatedProcess& operator_process_;
  std::set<std::string> stopped_names_;
  LogIndex token_index_ = 0;
  TaskScope load_;
};

}  // namespace waybill
