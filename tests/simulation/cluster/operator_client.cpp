#include "simulation/cluster/operator_client.h"

#include "storage/layout.h"

namespace waybill {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr DurationRange kRequestInterval = {1ms, 300ms};

}  // namespace

OperatorClient::OperatorClient(World& world, SimulatedCluster& cluster, EventModel& model,
                               const ManifestChecker& manifest_checker,
                               ReplicaChecker& replica_checker,
                               QuarantineChecker& quarantine_checker, Verdict& verdict)
    : world_(world),
      random_(world.GetRandom()),
      cluster_(cluster),
      model_(model),
      manifest_checker_(manifest_checker),
      replica_checker_(replica_checker),
      quarantine_checker_(quarantine_checker),
      verdict_(verdict),
      rpc_(cluster.GetClientRuntime()) {
  rpc_.SetCluster(cluster.GetClusterId(), kMinServedClusterVersion);
}

Task<Status> OperatorClient::VerifyReplica(Server& node, ShardId shard_id) {
  proto::VerifyRequest request;
  request.set_shard_id(shard_id);
  CO_ASSIGN_OR_RETURN(const proto::VerifyResponse response,
                      co_await RunJob(kVerifyMethod, node, request));
  if (!response.error().empty()) co_return absl::UnavailableError(response.error());
  world_.IncrementCounter("operator.verify");
  world_.IncrementCounter("recovery.healed_by_verify", response.damaged_part_count());
  co_return OkStatus();
}

Task<Status> OperatorClient::RestoreEntry(Server& node, std::string entry_id) {
  const std::string bytes = quarantine_checker_.GetEntries(node).at(entry_id).bytes;
  const std::optional<std::string> rows = DecodePartRows(bytes);
  const bool is_foreign = rows && model_.FindEvent(RowView(rows->data())) == nullptr;
  proto::SalvageRequest request;
  request.set_entry_id(entry_id);
  request.set_should_insert(true);
  for (const bool is_repetition : {false, true}) {
    CO_ASSIGN_OR_RETURN(const proto::SalvageResponse response,
                        co_await RunJob(kSalvageMethod, node, request));
    if (response.error().find("--allow-foreign") != std::string::npos && (is_foreign || !rows)) {
      world_.IncrementCounter("operator.restore_refused");
      break;
    }
    // The restore must report a byte that stays unreadable, however often it is repeated.
    const std::string path = JoinPath(GetDataPath(kQuarantineDirectoryName), entry_id + ".data");
    if (response.error().find(SimulatedDisk::kIoErrorMessage) != std::string::npos &&
        node.process.GetDisk().HasUnreadableByte(path)) {
      world_.IncrementCounter("operator.restore_unreadable");
      break;
    }
    if (!response.error().empty()) co_return absl::UnavailableError(response.error());
    if (rows) CheckRestoredRows(*rows, response);
    if (is_repetition && response.inserted_count() != 0) {
      verdict_.ReportSafetyViolation("restore", "the second restore of {} on {} inserted {} rows",
                                     entry_id, node.GetName(), response.inserted_count());
    }
    world_.IncrementCounter("operator.restored_new_row", response.inserted_count());
    if (!rows) world_.IncrementCounter("operator.salvaged_row", response.duplicate_count());
  }
  co_return OkStatus();
}

Task<StatusOr<proto::PurgeErasedRowsResponse>> OperatorClient::PurgeErasedRows(
    Server& node, const proto::PurgeErasedRowsRequest& request) {
  return rpc_.Call(kPurgeErasedRowsMethod, {node.GetAddress()}, request, kRequestTimeout);
}

Task<Status> OperatorClient::PurgeEntries(Server& node, std::string entry_id,
                                          bool allows_data_loss) {
  std::string purged_rows;
  for (const auto& [id, entry] : quarantine_checker_.GetEntries(node)) {
    if (!entry_id.empty() && id != entry_id) continue;
    quarantine_checker_.RecordPurgeRequest(node, id);
    replica_checker_.RecordPurge(node, entry.part_id);
    if (allows_data_loss) discarded_entries_.emplace(node.GetName(), id);
    if (!discarded_entries_.contains({node.GetName(), id}))
      purged_rows += DecodePartRows(entry.bytes).value_or("");
  }
  proto::PurgeQuarantineRequest request;
  entry_id.empty() ? request.set_is_all(true) : request.set_entry_id(entry_id);
  request.set_allows_data_loss(allows_data_loss);
  const uint64_t restore_count = node.process.GetDisk().GetRestoreCount();
  CO_RETURN_IF_ERROR(
      (co_await rpc_.Call(kPurgeQuarantineMethod, {node.GetAddress()}, request, kRequestTimeout))
          .status());
  if (node.process.GetDisk().GetRestoreCount() != restore_count) co_return OkStatus();
  for (const RowView row : SplitRows(purged_rows)) {
    const ModelEvent* const event = model_.FindEvent(row);
    if (row.GetTime() < model_.GetIngestCutoff() ||
        (event != nullptr && (event->IsCommitted() || model_.MayBeRemoved(*event))))
      continue;
    verdict_.ReportSafetyViolation("purge", "{} purged the only copy of {}", node.GetName(),
                                   DescribeRow(row));
  }
  co_return OkStatus();
}

Task<> OperatorClient::RunRandomRequests() {
  while (true) {
    co_await SleepFor(cluster_.GetClientClock(), random_.DrawDuration(kRequestInterval));
    if (manifest_checker_.GetShards().empty()) continue;
    const auto& shard = random_.DrawElement(manifest_checker_.GetShards()).second;
    Server& node = *random_.DrawElement(shard.replicas).node;
    quarantine_checker_.CheckEntries();
    const QuarantineChecker::EntryMap& entries = quarantine_checker_.GetEntries(node);
    Status status;
    if (entries.empty() || random_.DrawBool(0.2)) {
      status = co_await VerifyReplica(node, shard.id);
    } else if (const auto& [id, entry] = random_.DrawElement(entries); random_.DrawBool(0.6)) {
      status = co_await RestoreEntry(node, id);
    } else if (!manifest_checker_.IsLivePart(entry.part_id) || !DecodePartRows(entry.bytes)) {
      // An intact copy of a live part, which I/O errors have moved here, may be a needed one.
      status = co_await PurgeEntries(node, id, random_.DrawBool(0.3));
    }
    spdlog::debug("operator: request to {}: {}", node.GetName(), status.ToString());
  }
}

template <typename Request, typename Response>
Task<StatusOr<Response>> OperatorClient::RunJob(Method<Request, Response> method,
                                                const Server& node, Request request) {
  request.set_job_id(random_.DrawBits() | 1);
  while (true) {
    CO_ASSIGN_OR_RETURN(Response response,
                        co_await rpc_.Call(method, {node.GetAddress()}, request, kRequestTimeout));
    if (response.is_finished()) co_return response;
  }
}

void OperatorClient::CheckRestoredRows(std::string_view rows,
                                       const proto::SalvageResponse& response) {
  const std::vector<RowView> row_list = SplitRows(rows);
  // An I/O error may make a row unreadable, and the response must then say so.
  if (response.unreadable_count() != 0 || !response.has_part()) return;
  const auto may_be_skipped = [this](RowView row) {
    return row.GetTime() < model_.GetIngestCutoff();
  };
  if (response.inserted_count() + response.duplicate_count() + response.expired_count() +
              response.omitted_erasure_count() !=
          row_list.size() ||
      std::cmp_greater(response.omitted_erasure_count(),
                       std::ranges::count_if(row_list, IsErasureRow)) ||
      std::cmp_greater(response.expired_count(), std::ranges::count_if(row_list, may_be_skipped))) {
    verdict_.ReportSafetyViolation(
        "restore", "{} rows gave inserted_count {}, duplicate_count {} and expired_count {}",
        row_list.size(), response.inserted_count(), response.duplicate_count(),
        response.expired_count());
  }
  world_.IncrementCounter("retention.skipped_by_restore", response.expired_count());
  uint64_t uncommitted_count = 0;
  for (const RowView row : row_list) {
    if (response.expired_count() > 0 && may_be_skipped(row)) continue;
    ModelEvent* const event = model_.FindEvent(row);
    // A merged erasure has committed, and an acknowledged one must be in effect. Each other one
    // that is not in effect must have been reported.
    if (response.omitted_erasure_count() > 0 && IsErasureRow(row) &&
        FromProto(response.part()).part.id.GetOrigin() == PartOrigin::kInsert) {
      if (event != nullptr && event->IsCommitted()) continue;
      if ((event == nullptr || event->acknowledgements.empty()) &&
          ++uncommitted_count <= response.omitted_erasure_count()) {
        continue;
      }
    }
    if (event != nullptr && event->IsErasedAt(response.token_index())) continue;
    if (event == nullptr || !event->IsCommitted() ||
        event->commit_version > response.token_index()) {
      verdict_.ReportSafetyViolation("restore", "token_index {:#x} does not cover {}",
                                     response.token_index(), DescribeRow(row));
      return;
    }
    event->acknowledgements.push_back({world_.GetElapsedTime(), response.token_index()});
  }
}

}  // namespace waybill
