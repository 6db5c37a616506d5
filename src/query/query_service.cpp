#include "query/query_service.h"

#include <absl/cleanup/cleanup.h>

#include <functional>

#include "manifest/proto_conversion.h"
#include "query/aggregate_execution.h"
#include "query/export_page.h"
#include "query/key_filter.h"
#include "query/latest_execution.h"
#include "query/part_selection.h"
#include "query/query_job.h"
#include "query/scan_execution.h"

namespace waybill {
namespace {

constexpr int kMaxLatestShipmentCount = 1000;
// A latest request is answered in part once it has pinned this many parts, which bounds its memory
// and its time on the event loop.
constexpr size_t kMaxLatestPartCount = 4096;
// A selection probes many parts even if it pins none, so it counts as at least this many.
constexpr size_t kMinSelectionCost = 16;
// A large response is not built, or for a scan not sent, while its connection has this backlog.
constexpr size_t kMaxSendQueueBytes = 4 * kMiB;
constexpr Duration kSendQueueTimeout = kLookupTimeout / 2;
constexpr Duration kSendQueuePollInterval = 2ms;

StatusOr<TimeRange> ParseReadOptions(const proto::ReadOptions& options) {
  if (!proto::Consistency_IsValid(options.consistency())) {
    return MakeError(StatusCode::kInvalidArgument, "unknown consistency {}",
                     int(options.consistency()));
  }
  return options.has_time_range() ? FromProto(options.time_range()) : TimeRange{};
}

template <typename Request>
StatusOr<HashRange> ParseHashRange(const Request& request) {
  const HashRange range = FromProto(request.hash_range());
  if (!request.has_hash_range() || range.IsEmpty()) {
    return MakeError(StatusCode::kInvalidArgument, "hash_range is absent or empty");
  }
  return range;
}

StatusOr<ShipmentLookup> MakeLookup(std::string shipment_id, TimeRange time_range,
                                    bool is_descending) {
  if (shipment_id.empty() || shipment_id.size() > kMaxShipmentIdSize) {
    return MakeError(StatusCode::kInvalidArgument, "shipment_id has {} bytes, expected 1 to {}",
                     shipment_id.size(), kMaxShipmentIdSize);
  }
  const uint64_t hash = HashShipmentId(shipment_id);
  return ShipmentLookup{std::move(shipment_id), hash, time_range, is_descending};
}

StatusOr<std::vector<ShipmentLookup>> MakeLatestLookups(const proto::LatestRequest& request) {
  if (request.shipment_ids_size() > kMaxLatestShipmentCount) {
    return MakeError(StatusCode::kOutOfRange, "shipment_ids has {} elements, the limit is {}",
                     request.shipment_ids_size(), kMaxLatestShipmentCount);
  }
  ASSIGN_OR_RETURN(const TimeRange time_range, ParseReadOptions(request.options()));
  std::vector<ShipmentLookup> lookups(request.shipment_ids_size());
  ASSIGN_OR_RETURN(const auto key_filter, KeyFilter::Create(request.options()));
  const auto projection = FieldProjection::Create(request.visible_fields());
  for (int index = 0; index < request.shipment_ids_size(); ++index) {
    ASSIGN_OR_RETURN(lookups[index],
                     MakeLookup(request.shipment_ids(index), time_range, /*is_descending=*/true));
    lookups[index].key_filter = key_filter;
    lookups[index].projection = projection;
  }
  return lookups;
}

bool HasPartFiles(const ShipmentLookup& lookup) {
  return std::ranges::any_of(lookup.parts, [](const VisiblePart& visible) {
    return visible.part->GetMemoryBytes().empty();
  });
}

// For a TimelineResponse or a ScanResponse.
template <typename Response>
void SetReadPosition(const SnapshotProvider& snapshots, uint64_t hash, Response& response) {
  if (auto position = snapshots.FindLogPosition(hash, response.manifest_version())) {
    *response.mutable_read_position() = *std::move(position);
  }
}

// Returns the part of the request's hash range that can hold rows after its after_row.
StatusOr<HashRange> GetRemainingRange(const proto::ExportRequest& request) {
  ASSIGN_OR_RETURN(HashRange range, ParseHashRange(request));
  const StatusOr<std::vector<RowView>> rows = ParseRows(request.after_row());
  if (!rows.ok() || rows->size() > 1) {
    return MakeError(StatusCode::kInvalidArgument, "after_row is not one well-formed row");
  }
  if (!rows->empty()) range.first = std::max(range.first, rows->front().GetHash());
  return range;
}

template <typename Response>
Task<StatusOr<Response>> ConfirmOrder(Task<StatusOr<Response>> handler) {
  StatusOr<Response> response = co_await handler;
  if (response.ok()) response->set_confirms_order(true);
  co_return response;
}

template <typename Result>
Task<> StoreResult(Task<Result> task, Future<Result> result) {
  result.SetValue(co_await task);
}

}  // namespace

QueryService::QueryService(Runtime& runtime, SnapshotProvider& snapshots)
    : runtime_(runtime), snapshots_(snapshots) {}

void QueryService::AddMethods(RpcServer& server) {
  server.AddMethod(kTimelineMethod, std::bind_front(&QueryService::HandleTimeline, this));
  server.AddMethod(kLatestMethod, std::bind_front(&QueryService::HandleLatest, this));
  server.AddMethod(kExportMethod, [this](proto::ExportRequest request) {
    return ConfirmOrder(HandleExport(std::move(request)));
  });
  server.AddMethod(kAggregateMethod, [this](proto::AggregateRequest request) {
    return ConfirmOrder(HandleAggregate(std::move(request)));
  });
  server.AddMethod(kScanMethod, [this](proto::ScanRequest request, RpcServer::Caller caller) {
    return ConfirmOrder(HandleScan(std::move(request), std::move(caller)));
  });
  server.AddMethod(kCancelQueryMethod, std::bind_front(&QueryService::HandleCancelQuery, this));
}

template <typename Query>
QueryService::QueryTask<Query> QueryService::RunLookup(Query query, bool has_part_files,
                                                       RpcServer::Caller caller) {
  // Even a read that may not block makes the kernel load the page.
  if (has_part_files) CO_RETURN_IF_ERROR(lookup_jobs_.CheckCapacity());
  ReadContext context = ReadContext::ForEventLoop();
  auto result = CatchExceptions([&] { return query(context); });
  if (result.ok() || !context.refusal.ok()) co_return result;
  if (!IsWouldBlock(result.status()))
    co_return HandleReadError(context.failed_part, result.status());
  result =
      co_await RunJob(lookup_jobs_, Lane::kRead, kLookupTimeout, query, kMaxSmallResponseBytes);
  if (!absl::IsOutOfRange(result.status())) co_return result;

  // A slow caller waits without a slot, so that it delays no other.
  for (const TimePoint deadline = runtime_.clock.GetTime() + kSendQueueTimeout;
       co_await WaitForSendQueue(caller, deadline);) {
    CO_ASSIGN_OR_RETURN(const auto ticket, co_await large_lookups_.Acquire());
    if (caller.GetQueuedByteCount() >= kMaxSendQueueBytes) continue;
    co_return co_await RunJob(lookup_jobs_, Lane::kRead, kLookupTimeout, std::move(query));
  }
  co_return MakeError(StatusCode::kResourceExhausted, "{} bytes of responses wait to be sent",
                      caller.GetQueuedByteCount());
}

Task<bool> QueryService::WaitForSendQueue(const RpcServer::Caller& caller, TimePoint deadline) {
  while (caller.GetQueuedByteCount() >= kMaxSendQueueBytes) {
    if (runtime_.clock.GetTime() >= deadline) co_return false;
    co_await SleepFor(runtime_.clock, kSendQueuePollInterval);
  }
  co_return true;
}

template <typename Query>
QueryService::QueryTask<Query> QueryService::RunJob(AdmissionQueue& queue, Lane lane,
                                                    Duration timeout, Query query,
                                                    size_t max_result_bytes) {
  ReadContext context = ReadContext::ForWorker();
  context.max_result_bytes = max_result_bytes;
  context.SetDeadline(runtime_.clock, runtime_.clock.GetTime() + timeout);
  CO_ASSIGN_OR_RETURN(const auto ticket, co_await queue.Acquire());
  auto [result, final_context] =
      co_await RunOnWorker(runtime_.workers, lane, [context, query = std::move(query)]() mutable {
        auto query_result = CatchExceptions([&] { return query(context); });
        return std::pair(std::move(query_result), context);
      });
  if (IsWouldBlock(result.status())) {
    co_return MakeError(StatusCode::kResourceExhausted, "the disk needs over {} ms for the read",
                        timeout / 1ms);
  }
  if (!result.ok() && final_context.refusal.ok()) {
    co_return HandleReadError(final_context.failed_part, result.status());
  }
  co_return std::move(result);
}

Task<StatusOr<std::vector<KeyMatch>>> QueryService::ProbeRuns(Duration stall_timeout,
                                                              IndexRuns runs,
                                                              std::vector<uint64_t> hashes) {
  // One job reads no more than a latest request may.
  constexpr size_t kMaxJobKeyCount = kMaxLatestPartCount / kMinSelectionCost;
  std::vector<KeyMatch> matches(hashes.size());
  for (size_t first = 0; runs != nullptr && first < hashes.size(); first += kMaxJobKeyCount) {
    const auto keys =
        std::span(hashes).subspan(first, std::min(kMaxJobKeyCount, hashes.size() - first));
    auto probe = [runs, keys = std::vector(keys.begin(), keys.end())](ReadContext& context) {
      return ProbeIndex(runs, keys, context.GetMode(), [&] { return context.ChargeIndexProbe(); });
    };
    auto job = RunLookup(std::move(probe), /*has_part_files=*/true, {});
    if (stall_timeout > 0s) {
      const Future<StatusOr<std::vector<KeyMatch>>> result;
      probe_tasks_.Spawn(StoreResult(std::move(job), result));
      if (!co_await result.WaitUntil(runtime_.clock, runtime_.clock.GetTime() + stall_timeout)) {
        co_return MakeStallError();
      }
      job = result.TakeValue();
    }
    CO_ASSIGN_OR_RETURN(auto job_matches, co_await job);
    std::ranges::move(job_matches, matches.begin() + ptrdiff_t(first));
  }
  co_return matches;
}

Task<StatusOr<std::vector<KeyMatch>>> QueryService::ProbeDirectory(std::vector<uint64_t> hashes) {
  while (const IndexRuns runs = snapshots_.GetDirectoryRuns()) {
    auto matches = co_await ProbeRuns(/*stall_timeout=*/0s, runs, hashes);
    if (!matches.ok() || runs == snapshots_.GetDirectoryRuns()) co_return matches;
  }
  co_return std::vector<KeyMatch>(hashes.size());
}

Status QueryService::HandleReadError(PartId part_id, const Status& error) {
  snapshots_.ReportReadError(part_id, error);
  return MakeError(StatusCode::kUnavailable, "cannot read part {}: {}", part_id, error);
}

Task<StatusOr<proto::TimelineResponse>> QueryService::HandleTimeline(proto::TimelineRequest request,
                                                                     RpcServer::Caller caller) {
  if (request.limit() == 0) {
    co_return MakeError(StatusCode::kInvalidArgument, "limit is 0, expected at least 1");
  }
  CO_ASSIGN_OR_RETURN(const TimeRange time_range, ParseReadOptions(request.options()));
  CO_ASSIGN_OR_RETURN(ShipmentLookup lookup, MakeLookup(std::move(*request.mutable_shipment_id()),
                                                        time_range, request.is_descending()));
  CO_ASSIGN_OR_RETURN(lookup.key_filter, KeyFilter::Create(request.options()));
  lookup.projection = FieldProjection::Create(request.visible_fields());
  if (request.has_after()) lookup.after = FromProto(request.after());
  lookup.after_ties = FromProto(request.returned_ties());

  const HashRange hash_range{lookup.hash, lookup.hash};
  CO_RETURN_IF_ERROR(co_await snapshots_.WaitUntilFresh(hash_range, request.options()));
  const TimePoint start_time = runtime_.clock.GetTime();
  if (snapshots_.GetDirectoryRuns() != nullptr) {
    CO_ASSIGN_OR_RETURN(std::vector<KeyMatch> matches, co_await ProbeDirectory({lookup.hash}));
    lookup.location.match = std::move(matches[0]);
  }
  CO_ASSIGN_OR_RETURN(lookup.parts,
                      snapshots_.SelectShipmentParts(lookup.hash, lookup.time_range,
                                                     &lookup.recent_rows, lookup.location));
  CO_ASSIGN_OR_RETURN(const LogIndex version, snapshots_.GetManifestVersion(hash_range));
  const bool has_part_files = HasPartFiles(lookup);
  auto response = co_await RunLookup(
      [lookup = std::move(lookup), limit = request.limit()](ReadContext& context) mutable {
        return ReadTimeline(lookup, limit, context);
      },
      has_part_files, std::move(caller));
  if (lookup_observer_) lookup_observer_(runtime_.clock.GetTime() - start_time);
  if (!response.ok()) co_return response;
  response->set_manifest_version(version);
  if (response->has_more()) SetReadPosition(snapshots_, hash_range.first, *response);
  co_return response;
}

Task<StatusOr<proto::LatestResponse>> QueryService::HandleLatest(proto::LatestRequest request,
                                                                 RpcServer::Caller caller) {
  CO_ASSIGN_OR_RETURN(std::vector<ShipmentLookup> lookups, MakeLatestLookups(request));
  if (lookups.empty()) co_return proto::LatestResponse();
  HashRange hash_range = HashRange::MakeEmpty();
  for (const ShipmentLookup& lookup : lookups) hash_range.Include(lookup.hash);
  CO_RETURN_IF_ERROR(co_await snapshots_.WaitUntilFresh(hash_range, request.options()));
  // After the wait, so that the time is as fresh as the manifest.
  if (const auto now_us = snapshots_.GetClusterTimeUs();
      now_us && request.options().horizon_us() != 0) {
    const auto last_us = int64_t(*now_us + request.options().horizon_us() - 1);
    for (ShipmentLookup& lookup : lookups) {
      lookup.time_range.last = std::max(lookup.time_range.last, last_us);
    }
  }

  // No more of them can be selected.
  lookups.resize(std::min(lookups.size(), kMaxLatestPartCount / kMinSelectionCost));
  std::vector<uint64_t> hashes(lookups.size());
  std::ranges::transform(lookups, hashes.begin(), &ShipmentLookup::hash);
  CO_ASSIGN_OR_RETURN(std::vector<KeyMatch> matches, co_await ProbeDirectory(std::move(hashes)));
  size_t selected_count = 0;
  for (size_t part_count = 0;
       selected_count < lookups.size() && part_count < kMaxLatestPartCount;) {
    ShipmentLookup& lookup = lookups[selected_count];
    lookup.location.match = std::move(matches[selected_count++]);
    CO_ASSIGN_OR_RETURN(lookup.parts,
                        snapshots_.SelectShipmentParts(lookup.hash, lookup.time_range,
                                                       &lookup.recent_rows, lookup.location));
    part_count += std::max(lookup.parts.size(), kMinSelectionCost);
  }
  lookups.resize(selected_count);
  const bool has_part_files = std::ranges::any_of(lookups, HasPartFiles);
  co_return co_await RunLookup(
      [lookups = std::move(lookups)](ReadContext& context) mutable {
        return ReadFirstRows(lookups, context);
      },
      has_part_files, std::move(caller));
}

template <typename Execution, typename Request, typename... Arguments>
Task<StatusOr<std::shared_ptr<Execution>>> QueryService::RunQuery(const Request& request,
                                                                  RpcServer::Caller caller,
                                                                  Arguments&&... arguments) {
  QueryInput input;
  CO_ASSIGN_OR_RETURN(input.time_range, ParseReadOptions(request.options()));
  CO_ASSIGN_OR_RETURN(input.hash_range, ParseHashRange(request));
  const Duration stall_timeout = std::chrono::milliseconds(request.control().stall_timeout_ms());
  if (stall_timeout > 0s && has_slow_disk_()) co_return MakeStallError();
  CO_ASSIGN_OR_RETURN(const auto slot, scheduler_.AdmitQuery(request.control()));
  CO_ASSIGN_OR_RETURN(input.filter, RowFilter::Create(request.filter()));
  CO_RETURN_IF_ERROR(co_await snapshots_.WaitUntilFresh(input.hash_range, request.options()));
  CO_RETURN_IF_ERROR(co_await SelectQueryParts(
      snapshots_, std::bind_front(&QueryService::ProbeRuns, this, stall_timeout), request.filter(),
      input));

  auto execution =
      std::make_shared<Execution>(std::move(input), std::forward<Arguments>(arguments)...);
  const Status status = co_await slot->RunQuery(execution);
  // The slot keeps counting a result that waits.
  if (status.ok() && execution->GetMemoryBytes() > kMaxSmallResponseBytes) {
    co_await WaitForSendQueue(caller, runtime_.clock.GetTime() + kSendQueueTimeout);
  }
  if (status.ok()) co_return execution;
  const std::optional<PartId>& failed_part = execution->GetFailedPart();
  co_return failed_part ? HandleReadError(*failed_part, status) : status;
}

template <typename Execution, typename Request, typename Argument>
Task<StatusOr<typename Execution::Response>> QueryService::RunLatestQuery(const Request& request,
                                                                          RpcServer::Caller caller,
                                                                          Argument argument) {
  CO_ASSIGN_OR_RETURN(RowFilter filter, RowFilter::CreateForLatest(request.filter()));
  CO_ASSIGN_OR_RETURN(const auto execution,
                      co_await RunQuery<Execution>(request, std::move(caller), std::move(filter),
                                                   std::move(argument)));
  co_return execution->TakeResponse();
}

Task<StatusOr<proto::AggregateResponse>> QueryService::HandleAggregate(
    proto::AggregateRequest request) {
  CO_RETURN_IF_ERROR(AddKeyConditions(request.options(), *request.mutable_filter()));
  CO_ASSIGN_OR_RETURN(GroupTable table, GroupTable::Create(request.grouping()));
  if (request.filter().has_latest()) {
    co_return co_await RunLatestQuery<LatestAggregateExecution>(request, {}, std::move(table));
  }
  CO_ASSIGN_OR_RETURN(const auto execution, co_await RunQuery<AggregateExecution>(
                                                request, {}, std::move(table), request));
  co_return execution->TakeResponse();
}

Task<StatusOr<proto::ScanResponse>> QueryService::HandleScan(proto::ScanRequest request,
                                                             RpcServer::Caller caller) {
  if (request.max_row_count() == 0 || request.max_row_count() > kMaxPageRowCount + 1 ||
      request.max_byte_count() > kMaxPageBytes) {
    co_return MakeError(StatusCode::kInvalidArgument, "a page cannot have {} rows and {} bytes",
                        request.max_row_count(), request.max_byte_count());
  }
  CO_RETURN_IF_ERROR(AddKeyConditions(request.options(), *request.mutable_filter()));
  if (request.filter().has_latest()) {
    auto response = co_await RunLatestQuery<LatestScanExecution>(request, caller, request);
    if (response.ok()) SetReadPosition(snapshots_, request.hash_range().first(), *response);
    co_return response;
  }
  CO_ASSIGN_OR_RETURN(const TimeRange time_range, ParseReadOptions(request.options()));
  proto::ScanResponse response;
  for (const TimeRange window : ListScanWindows(request, time_range)) {
    ToProto(window, request.mutable_options()->mutable_time_range());
    CO_ASSIGN_OR_RETURN(const auto execution,
                        co_await RunQuery<ScanExecution>(request, caller, request, match_indexes_));
    response = execution->TakeResponse();
    if (response.has_more()) break;
  }
  SetReadPosition(snapshots_, request.hash_range().first(), response);
  co_return response;
}

Task<StatusOr<proto::CancelQueryResponse>> QueryService::HandleCancelQuery(
    proto::CancelQueryRequest request) {
  scheduler_.CancelQuery(request.query_id());
  co_return proto::CancelQueryResponse();
}

StatusOr<RangeScan> QueryService::SelectExportWindow(HashRange hash_range, TimeRange time_range) {
  // Ending with the narrowest slice at the first hash avoids pinning the whole manifest.
  ASSIGN_OR_RETURN(const std::vector<VisiblePart> first_parts,
                   snapshots_.SelectParts({hash_range.first, hash_range.first}, time_range));
  RangeScan scan{hash_range, time_range};
  for (const VisiblePart& part : first_parts) {
    if (!part.visible_range.Contains(hash_range.first)) continue;
    scan.hash_range.last = std::min(scan.hash_range.last, part.visible_range.last);
  }
  ASSIGN_OR_RETURN(scan.parts, snapshots_.SelectParts(scan.hash_range, scan.time_range));
  NarrowWindow(scan);
  return scan;
}

Task<StatusOr<proto::ExportResponse>> QueryService::HandleExport(proto::ExportRequest request) {
  CO_ASSIGN_OR_RETURN(const TimeRange time_range, ParseReadOptions(request.options()));
  CO_ASSIGN_OR_RETURN(HashRange remaining_range, GetRemainingRange(request));
  proto::ExportResponse response;
  if (remaining_range.IsEmpty()) co_return response;
  CO_RETURN_IF_ERROR(co_await snapshots_.WaitUntilFresh(remaining_range, request.options()));
  CO_ASSIGN_OR_RETURN(RangeScan scan, SelectExportWindow(remaining_range, time_range));
  CO_ASSIGN_OR_RETURN(const LogIndex version, snapshots_.GetManifestVersion(remaining_range));
  response.set_manifest_version(version);

  const uint64_t window_last = scan.hash_range.last;
  auto query = [scan = std::move(scan), request](ReadContext& context) {
    return ReadExportPage(scan, request, context);
  };
  CO_ASSIGN_OR_RETURN(ExportPage page, co_await RunJob(scan_jobs_, Lane::kBackground,
                                                       kExportPageTimeout, std::move(query)));
  response.set_rows(std::move(page.rows));
  if (page.resume_row.empty() && window_last == remaining_range.last) co_return response;

  remaining_range.first =
      page.resume_row.empty() ? window_last + 1 : RowView(page.resume_row.data()).GetHash();
  ToProto(remaining_range, request.mutable_hash_range());
  request.set_after_row(std::move(page.resume_row));
  request.clear_after_tie();
  if (page.resume_tie) *request.mutable_after_tie() = *page.resume_tie;
  *response.mutable_next() = std::move(request);
  co_return response;
}

}  // namespace waybill
