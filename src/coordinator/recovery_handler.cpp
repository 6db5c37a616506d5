#include "coordinator/recovery_handler.h"

#include <algorithm>

#include "common/version.h"
#include "coordinator/last_insert_store.h"
#include "manifest/accepted_loss.h"

namespace waybill {
namespace {

constexpr Duration kFreezeRetryDelay = 20ms;
// For a follower to read the record that has frozen the log.
constexpr Duration kCatchUpTimeout = 500ms;
constexpr ClusterVersion kMaxUnstatedClusterVersion = 2;

Status CheckRecoveryRecord(const proto::LogRecord& record, size_t byte_count, LogHead head) {
  const uint64_t epoch = GetEpoch(record.index());
  const bool follows_head =
      record.has_initial_topology()
          ? epoch > GetEpoch(head.index) && record.index() == GetFirstIndex(epoch)
          : head.index != 0 && record.index() == head.index + 1 &&
                record.previous_checksum() == head.record_checksum;
  if (follows_head && byte_count <= LogAppend::kMaxByteCount) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "record {} has {} bytes, but must have at most {}, and must follow record {} or "
                   "start a later epoch",
                   record.index(), byte_count, LogAppend::kMaxByteCount, head.index);
}

void AddLastInserts(const ClusterState& state, proto::InspectLogResponse& response) {
  for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
    if (const ManifestEntry* entry = FindLastInsert(state, shard)) {
      ToProto(*entry, response.add_last_inserts());
    }
  }
}

void AddPendingParts(const ClusterState& state, proto::InspectLogResponse& response) {
  for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
    const Manifest& manifest = state.FindShard(shard.id())->GetManifest();
    for (const auto& [id, entry] : manifest.GetPendingParts()) {
      if (!MayHoldLostRows(manifest.GetLosses(), entry)) {
        ToProto(entry, response.add_pending_parts());
      }
    }
  }
}

}  // namespace

RecoveryHandler::RecoveryHandler(Runtime& runtime, CoordinationLog& log, LogFollower& follower,
                                 const NodeTracker& node_tracker, std::string address)
    : runtime_(runtime),
      log_(log),
      follower_(follower),
      node_tracker_(node_tracker),
      address_(std::move(address)) {}

void RecoveryHandler::AddMethods(RpcServer& server, uint64_t registration_nonce) {
  registration_nonce_ = registration_nonce;
  server.AddMethod(kInspectLogMethod, [this](proto::InspectLogRequest request) {
    return HandleInspectLog(std::move(request));
  });
  server.AddMethod(kAppendRecoveryRecordMethod, [this](proto::AppendRecoveryRecordRequest request) {
    return HandleAppendRecord(std::move(request));
  });
}

void RecoveryHandler::StartFreeze() {
  if (tasks_.IsEmpty()) tasks_.Spawn(RunFreeze());
}

Task<> RecoveryHandler::RunFreeze() {
  while (!follower_.GetDivergence().ok()) {
    if ((co_await FreezeLog(MakeFreezeReason(follower_.GetDivergence()))).ok()) co_return;
    co_await SleepFor(runtime_.clock, kFreezeRetryDelay);
  }
}

Task<Status> RecoveryHandler::FreezeLog(std::string reason) {
  const ClusterState& state = follower_.GetState();
  if (!state.IsInitialized()) co_return OkStatus();
  const ClusterId cluster_id = state.GetTopology()->GetClusterId();
  const uint64_t epoch = GetEpoch(state.GetIndex());
  CO_ASSIGN_OR_RETURN(const LogTail tail, co_await ReadTail());
  if (tail.NeedsRecovery() || tail.record.cluster_id() != cluster_id ||
      GetEpoch(tail.head.index) > epoch) {
    co_return OkStatus();
  }
  proto::LogRecord record;
  record.set_format_version(tail.record.format_version());
  record.set_cluster_id(cluster_id);
  record.set_index(tail.head.index + 1);
  record.set_history_id(runtime_.random() | 1);
  record.set_previous_checksum(tail.head.record_checksum);
  record.set_appender_address(address_);
  record.set_entry_digest(tail.record.entry_digest());
  record.set_first_retained_index(tail.record.first_retained_index());
  record.set_freeze_reason(std::move(reason));
  CO_ASSIGN_OR_RETURN(const AppendResult result,
                      co_await log_.Append({.expected_head = tail.head,
                                            .index = record.index(),
                                            .record = record.SerializeAsString()}));
  if (result.is_appended) co_return OkStatus();
  co_return absl::UnavailableError("another coordinator appended before the freeze");
}

Task<StatusOr<RecoveryHandler::LogTail>> RecoveryHandler::ReadTail() {
  // No log has a record 1, so this write only returns the head, through consensus.
  CO_ASSIGN_OR_RETURN(const AppendResult probe,
                      co_await log_.Append({.expected_head = {.index = 1}, .index = 2}));
  LogTail tail{.head = probe.head};
  if (tail.head.index == 0) co_return tail;
  CO_ASSIGN_OR_RETURN(const std::vector<StoredRecord> records,
                      co_await log_.ReadRecords(tail.head.index));
  if (records.empty() || ComputeChecksum(records.front().bytes) != tail.head.record_checksum) {
    co_return MakeError(StatusCode::kUnavailable, "reads lag behind the log's head {}",
                        tail.head.index);
  }
  CO_ASSIGN_OR_RETURN(tail.record, DecodeRecord(records.front().bytes));
  co_return tail;
}

Task<StatusOr<proto::InspectLogResponse>> RecoveryHandler::HandleInspectLog(
    proto::InspectLogRequest request) {
  const LogHead own_head = follower_.GetHead();
  CO_ASSIGN_OR_RETURN(const LogTail tail, co_await ReadTail());
  // A state that has advanced meanwhile may rightly be beyond the tail.
  if (follower_.GetHead() == own_head) follower_.CheckHead(tail.head);
  // The epoch of an interrupted recovery may hold a change of retention that no node has stored.
  if (!follower_.IsLoaded() && follower_.GetStopStatus().ok() && GetEpoch(tail.head.index) > 1 &&
      tail.record.first_retained_index() == GetFirstIndex(GetEpoch(tail.head.index))) {
    co_return absl::UnavailableError("the coordinator has not yet loaded its state from etcd");
  }
  const TimePoint deadline = runtime_.clock.GetTime() + kCatchUpTimeout;
  while (tail.NeedsRecovery() && follower_.IsLoaded() && follower_.GetStopStatus().ok() &&
         follower_.GetHead().index < tail.head.index && runtime_.clock.GetTime() < deadline) {
    co_await SleepFor(runtime_.clock, kFreezeRetryDelay);
  }

  const SharedTopology topology = follower_.GetState().GetTopology();
  if (!tail.NeedsRecovery()) {
    if (const Status divergence = follower_.GetDivergence(); !divergence.ok()) {
      CO_RETURN_IF_ERROR(co_await FreezeLog(MakeFreezeReason(divergence)));
      co_return MakeError(StatusCode::kUnavailable, "coordinator {} does not match the log: {}",
                          address_, divergence);
    }
    if (request.should_freeze()) {
      const ClusterVersion max_version =
          std::max(request.max_cluster_version(), kMaxUnstatedClusterVersion);
      if (tail.record.format_version() >
          GetFormatNumbers(std::min(max_version, kMaxClusterVersion)).log_record) {
        co_return MakeError(
            StatusCode::kFailedPrecondition,
            "this `waybill recover` supports cluster versions up to {}, so it could "
            "not rebuild the log; run it with the cluster's binary",
            max_version);
      }
      CO_RETURN_IF_ERROR(co_await FreezeLog(
          "`waybill recover --force` was run; if it has ended, run `waybill recover`"));
      co_return absl::UnavailableError("the log is being frozen");
    }
  }
  proto::InspectLogResponse response;
  response.mutable_header()->set_rpc_address(address_);
  response.mutable_head()->set_index(tail.head.index);
  response.mutable_head()->set_record_checksum(tail.head.record_checksum);
  response.set_needs_recovery(tail.NeedsRecovery());
  if (topology == nullptr) co_return response;
  *response.mutable_topology() = topology->GetMessage();
  response.set_state_index(follower_.GetState().GetIndex());
  if (tail.NeedsRecovery()) {
    AddLastInserts(follower_.GetState(), response);
    AddContinuity(tail.head, response);
    for (const proto::Shard& shard : topology->GetMessage().shards()) {
      if (follower_.GetConfirmation().IsConfirmed(shard.id())) {
        response.add_confirmed_shard_ids(shard.id());
      }
    }
  }
  AddPendingParts(follower_.GetState(), response);
  co_return response;
}

void RecoveryHandler::AddContinuity(LogHead head, proto::InspectLogResponse& response) const {
  if (follower_.GetHead() != head || !follower_.GetDivergence().ok()) return;
  for (const proto::Process& process : response.topology().processes()) {
    if (process.registration_nonce() == registration_nonce_) {
      response.set_incarnation_at_head(process.incarnation());
    }
  }
  const auto& indexes = node_tracker_.GetCaughtUpIndexes();
  for (const auto& [node_id, index] : std::map<NodeId, LogIndex>(indexes.begin(), indexes.end())) {
    proto::InspectLogResponse::NodeIndex& entry = *response.add_caught_up_indexes();
    entry.set_node_id(node_id);
    entry.set_index(index);
  }
}

Task<StatusOr<proto::AppendRecoveryRecordResponse>> RecoveryHandler::HandleAppendRecord(
    proto::AppendRecoveryRecordRequest request) {
  const LogHead expected_head{request.expected_head().index(),
                              request.expected_head().record_checksum()};
  CO_ASSIGN_OR_RETURN(const proto::LogRecord record, DecodeRecord(request.record()));
  CO_RETURN_IF_ERROR(CheckRecoveryRecord(record, request.record().size(), expected_head));
  const LogHead new_head{record.index(), ComputeChecksum(request.record())};

  CO_ASSIGN_OR_RETURN(const LogTail tail, co_await ReadTail());
  LogHead head = tail.head;
  if (head == expected_head && tail.NeedsRecovery()) {
    const bool starts_epoch = record.has_initial_topology();
    CO_ASSIGN_OR_RETURN(const AppendResult result,
                        co_await log_.Append({.expected_head = expected_head,
                                              .index = record.index(),
                                              .record = std::move(*request.mutable_record()),
                                              .trim_before = starts_epoch ? record.index() : 0,
                                              .should_delete_all_pages = starts_epoch}));
    head = result.head;
  }
  if (head == new_head) co_return proto::AppendRecoveryRecordResponse();
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "the log ends with record {}, but record {} needs a frozen log that ends "
                      "with record {}; another `waybill recover` may be running",
                      head.index, record.index(), expected_head.index);
}

}  // namespace waybill
