#pragma once

#include "manifest/settings.h"
#include "simulation/cluster/manifest_checker.h"

namespace waybill {

// For example "add_replica".
std::string GetOperationName(proto::OperationKind kind);

// Follows the operations and the settings in the log. It checks each step against the settings and
// each result against the operator's request, and counts the steps of each kind of operation.
class OperationChecker {
 public:
  using StepObserver = std::function<void(proto::OperationKind, const Step&)>;

  OperationChecker(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                   const ManifestChecker& manifest_checker, Verdict& verdict);

  void SetStepObserver(StepObserver observer) { step_observer_ = std::move(observer); }
  // Call it after manifest_checker has applied record, whose changes of shards are steps.
  void ApplyRecord(const proto::LogRecord& record, const std::vector<Step>& steps);

  const Settings& GetSettings() const { return settings_; }
  bool IsDrained(const Server& node) const { return drained_nodes_.contains(&node); }
  // Null unless the log of this epoch has it.
  const proto::Operation* FindOperation(uint64_t id) const;
  std::vector<uint64_t> ListUnfinishedIds() const;
  // Describes an unfinished operation or a replica that is not active, or returns nothing.
  std::optional<std::string> FindUnfinishedWork() const;
  // Checks that no move has left a fourth replica. FindUnfinishedWork must return nothing.
  void CheckReplicaCounts();

 private:
  struct OperationModel {
    proto::Operation message;
    // Of the shards that it names, or every hash.
    HashRange hash_range;
    // Another operation, which may have made it infeasible, ran at the same time.
    bool has_overlapped = false;
    // As of its last step. A later operation may undo the result before this one is marked done.
    bool has_reached_result = false;
  };

  void StartEpoch(const proto::Topology& topology);
  void ApplyEffect(const proto::TopologyEffect& effect);
  void StartOperation(const proto::Operation& operation);
  void RecordRollbacks(const proto::Operation& previous, const proto::Operation& current);
  void ChangeState(OperationModel& model, proto::OperationState previous_state);
  bool HasRequestedResult(const OperationModel& model) const;
  void CheckAddition(proto::OperationKind kind, const Step& step);
  void RecordStep(proto::OperationKind kind, const Step& step);

  World& world_;
  const Scenario& scenario_;
  SimulatedCluster& cluster_;
  const ManifestChecker& manifest_checker_;
  Verdict& verdict_;
  StepObserver step_observer_;
  Settings settings_;
  // The operator has asked for one, or a recovery or a rollback has kept both replicas of a move.
  bool may_have_extra_replicas_ = false;
  std::set<const Server*> drained_nodes_;
  // Includes the replaced shards, which a repeated split or merge may name.
  std::map<ShardId, HashRange> hash_ranges_;
  std::map<uint64_t, OperationModel> operations_;
};

}  // namespace waybill
