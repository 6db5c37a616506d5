#pragma once

#include <memory>

#include "manifest/placement.h"
#include "manifest/record_builder.h"
#include "unit/manifest/command_factory.h"
#include "unit/manifest/request_factory.h"

namespace waybill {

// What the recipient of a ClusterState::FillUpdate sees.
inline proto::ManifestUpdate ReceiveUpdate(const proto::ManifestUpdate& sent) {
  proto::ManifestUpdate received;
  WAYBILL_CHECK(received.ParseFromString(sent.SerializeAsString()));
  return received;
}

// An initialized ClusterState whose nodes have registered, and the record being built on it.
class TestCluster {
 public:
  explicit TestCluster(uint32_t shard_count = 2, NodeId node_count = 6,
                       size_t retained_edit_count = 8)
      : TestCluster(MakeInitRequest(shard_count, node_count), retained_edit_count) {}
  explicit TestCluster(const proto::InitRequest& init_request, size_t retained_edit_count = 8,
                       ClusterVersion cluster_version = kMaxClusterVersion)
      : state_(retained_edit_count), builder_(std::make_unique<RecordBuilder>(state_)) {
    proto::Topology topology = *PlanTopology(init_request);
    topology.set_cluster_version(cluster_version);
    builder_->AddInitialTopology(topology);
    AppendRecord();
    for (NodeId node_id = 1; node_id <= NodeId(init_request.nodes_size()); ++node_id) {
      const proto::RegisterRequest request = MakeRegistration(MakeNodeName(node_id));
      while (!builder_->AddRegistration(request)) AppendRecord();
    }
    AppendRecord();
  }

  const ClusterState& GetState() const { return state_; }
  const Topology& GetTopology() const { return *state_.GetTopology(); }
  const Manifest& GetManifest(ShardId id = 1) const { return state_.FindShard(id)->GetManifest(); }
  RecordBuilder& GetBuilder() { return *builder_; }
  // The records that AppendRecord has applied.
  const std::vector<std::string>& GetRecords() const { return records_; }

  void StartNewRun() { ++history_id_; }
  proto::LogRecord FinishRecord() {
    proto::LogRecord record = builder_->FinishRecord(history_id_, ++sequence_, "appender:1");
    builder_ = std::make_unique<RecordBuilder>(state_);
    return record;
  }
  void ApplyRecord(const std::string& bytes) {
    WAYBILL_CHECK(state_.ApplyRecord(bytes).ok());
    builder_ = std::make_unique<RecordBuilder>(state_);
  }
  proto::LogRecord AppendRecord() {
    proto::LogRecord record = FinishRecord();
    ApplyRecord(records_.emplace_back(record.SerializeAsString()));
    return record;
  }

  proto::RegisterRequest MakeRegistration(const std::string& name) const {
    return MakeRegisterRequest(GetTopology(), name);
  }
  proto::CommitRequest MakeInsert(ShardId shard_id = 1, uint64_t row_count = 10) {
    return MakeInsertRequest(GetTopology(), shard_id, GetManifest(shard_id), ++sequence_,
                             row_count);
  }
  proto::CommitRequest MakeMerge(const std::vector<PartId>& input_ids, ShardId shard_id = 1,
                                 size_t output_count = 1) {
    sequence_ += output_count;
    return MakeMergeRequest(GetTopology(), shard_id, GetManifest(shard_id), input_ids,
                            sequence_ - output_count + 1, output_count);
  }

  // Each appends a record with one command.
  StatusOr<proto::CommitOutcome> SubmitCommit(const proto::CommitRequest& request) {
    const Decision<proto::CommitOutcome> decision = builder_->AddCommit(request);
    AppendRecord();
    return decision.value();
  }
  StatusOr<bool> SubmitRegistration(const proto::RegisterRequest& request) {
    const Decision<bool> decision = builder_->AddRegistration(request);
    AppendRecord();
    return decision.value();
  }
  StatusOr<uint64_t> SubmitTopologyCommand(const proto::TopologyCommand& command) {
    const Decision<uint64_t> decision = builder_->AddTopologyCommand(command);
    AppendRecord();
    return decision.value();
  }
  PartId InsertPart(ShardId shard_id = 1, uint64_t row_count = 10) {
    return CommitPart(MakeInsert(shard_id, row_count));
  }
  PartId CommitPart(const proto::CommitRequest& request) {
    WAYBILL_CHECK(SubmitCommit(request).value() == proto::COMMIT_OUTCOME_COMMITTED);
    return GetAddedId(request);
  }

 private:
  ClusterState state_;
  std::unique_ptr<RecordBuilder> builder_;
  std::vector<std::string> records_;
  uint64_t history_id_ = 1;
  uint64_t sequence_ = 0;
};

}  // namespace waybill
