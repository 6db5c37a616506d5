#include <nlohmann/json.hpp>

#include "common/hash.h"
#include "common/large_buffer.h"
#include "common/log.h"
#include "event/erasure.h"
#include "event/input/batch_parser.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "gateway/rejection_log.h"

namespace waybill {
namespace {

// A standard batch is parsed inline, which saves two thread hand-offs. A larger body would hold
// the event loop for too long.
constexpr size_t kMaxInlineParseSize = 512 * kKiB;
constexpr size_t kMaxInlineHashSize = 4 * kMiB;
// Charged before the first step, whose allocations are not yet known. It bounds the queued jobs.
constexpr size_t kMinParseJobSize = 256 * kKiB;
// A live batch has a few late events, so one row cannot tell its age.
constexpr uint32_t kSampleRowCount = 4;
constexpr size_t kMaxSampleSize = 4 * kKiB;

constexpr LogMessage kRetractionMessage("retracting events", /*is_audit=*/true);

bool IsRetraction(const EndpointCall& call) {
  return call.request.target.starts_with(kRetractPath);
}

StatusOr<BatchOptions> GetBatchOptions(const EndpointCall& call) {
  BatchOptions options;
  if (IsRetraction(call)) {
    RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kErasureFeature));
  } else {
    options.cutoff_us = call.router.GetTopology()->GetCutoff();
  }
  options.format =
      BatchFormat(std::ranges::find(kBatchMediaTypes, call.media_type) - kBatchMediaTypes);
  options.encoding = call.content_encoding;
  ASSIGN_OR_RETURN(const bool has_decimal_comma,
                   call.parameters.GetChoice("decimal_comma", {"false", "true"}));
  if (call.parameters.FindValue("decimal_comma") != nullptr) {
    options.decimal_mark = has_decimal_comma ? DecimalMark::kComma : DecimalMark::kPoint;
  }
  ASSIGN_OR_RETURN(const bool has_escapes,
                   call.parameters.GetChoice("backslash_escapes", {"false", "true"}));
  if (call.parameters.FindValue("backslash_escapes") != nullptr) {
    options.escapes = has_escapes ? CsvEscapes::kBackslash : CsvEscapes::kNone;
  }
  ASSIGN_OR_RETURN(const bool accepts_any_id,
                   call.parameters.GetChoice("check_ids", {"true", "false"}));
  options.should_check_ids = !accepts_any_id;
  ASSIGN_OR_RETURN(options.time_zone, call.parameters.GetTimeZone());
  ASSIGN_OR_RETURN(options.should_report_invalid,
                   call.parameters.GetChoice("on_invalid", {"fail", "report"}));
  return options;
}

// A parse holds its body and its rows together. Only the larger is charged, so a node's budget
// bounds that memory at twice its size.
Status ReserveBatchMemory(Reservation& reservation, size_t size) {
  if (reservation.TryGrow(std::min(size, kMaxBatchSize))) return OkStatus();
  return MakeError(StatusCode::kResourceExhausted,
                   "this node has no room for {} more bytes of events in flight", size);
}

// What a worker uses. A step outlives a cancelled request, and so must the reservation.
struct ParseJob {
  ParseJob(std::string request_body, const BatchOptions& options,
           std::shared_ptr<Reservation> body_reservation)
      : body(std::move(request_body)),
        reservation(std::move(body_reservation)),
        parser(body, options) {}
  ~ParseJob() { FreeBuffer(body); }

  std::string body;
  const std::shared_ptr<Reservation> reservation;
  BatchParser parser;
};

// Steps of concurrent requests alternate, so a large batch delays a small one by only a step.
Task<StatusOr<ParsedBatch>> ParseOnWorkers(EndpointCall& call, std::shared_ptr<ParseJob> job) {
  while (true) {
    CO_RETURN_IF_ERROR(ReserveBatchMemory(
        *job->reservation, std::max(job->parser.EstimateMemorySize(), kMinParseJobSize)));
    CO_ASSIGN_OR_RETURN(const bool is_complete,
                        co_await RunOnWorker(call.runtime.workers, Lane::kCompute,
                                             [job] { return job->parser.ParseStep(); }));
    if (is_complete) co_return job->parser.TakeBatch();
  }
}

// Returns nothing if one step is not enough, because the rows are far larger than the body.
std::optional<StatusOr<ParsedBatch>> ParseInOneStep(std::string_view body,
                                                    const BatchOptions& options) {
  BatchParser parser(body, options);
  const StatusOr<bool> is_complete = parser.ParseStep();
  if (!is_complete.ok()) return is_complete.status();
  if (!*is_complete) return std::nullopt;
  return parser.TakeBatch();
}

// Frees the body.
Task<StatusOr<ParsedBatch>> ParseBody(EndpointCall& call, std::string body, BatchOptions options,
                                      std::shared_ptr<Reservation> reservation) {
  if (body.size() <= (options.encoding == ContentEncoding::kIdentity ? kMaxInlineParseSize : 0)) {
    if (auto batch = ParseInOneStep(body, options)) co_return *std::move(batch);
  }
  co_return co_await ParseOnWorkers(
      call, std::make_shared<ParseJob>(std::move(body), options, std::move(reservation)));
}

// Also treats the local times as invalid that may repeat events of releases 1 and 2.
Task<StatusOr<ParsedBatch>> ParseNewEvents(EndpointCall& call, std::string body,
                                           BatchOptions options,
                                           std::shared_ptr<Reservation> reservation) {
  OffsetRecorder& recorder = call.router.GetOffsetRecorder();
  if (options.time_zone && recorder.HasUnrecordedTimes()) {
    CO_ASSIGN_OR_RETURN(ParsedBatch batch, co_await ParseBody(call, body, options, reservation));
    CO_RETURN_IF_ERROR(ReserveBatchMemory(*reservation, batch.GetMemorySize() + body.size()));
    CO_ASSIGN_OR_RETURN(
        const TimeCover times,
        co_await recorder.FindUnrecordedChanges(*options.time_zone, batch.rows, batch.local_times));
    if (times.IsEmpty()) co_return batch;
    std::ranges::copy(times.GetRanges(), std::back_inserter(options.changed_times));
  }
  co_return co_await ParseBody(call, std::move(body), std::move(options), std::move(reservation));
}

// Covers the body, so that another batch with the same key finds no receipt.
Task<std::optional<uint64_t>> ComputeRequestDigest(EndpointCall& call) {
  ServerRequest& request = call.request;
  if (request.idempotency_key.empty()) co_return std::nullopt;
  // A retraction can have the key and the body of the batch that it retracts.
  const uint64_t seed = ComputeChecksum(request.idempotency_key) + uint64_t{IsRetraction(call)};
  if (request.body.size() <= kMaxInlineHashSize) co_return ComputeChecksum(request.body, seed);
  // The job may outlive a cancelled request.
  const auto body = std::make_shared<std::string>(std::move(request.body));
  const uint64_t digest = co_await RunOnWorker(
      call.runtime.workers, Lane::kCompute, [body, seed] { return ComputeChecksum(*body, seed); });
  request.body = std::move(*body);
  co_return digest;
}

nlohmann::ordered_json DescribeRejections(const ParsedBatch& batch) {
  auto rejections = nlohmann::ordered_json::array();
  for (const RejectedEvent& event : batch.rejected) {
    rejections.push_back({{"index", event.index},
                          {"line", event.line},
                          {"field", event.field ? nlohmann::ordered_json(*event.field) : nullptr},
                          {"message", event.message}});
  }
  return rejections;
}

ServerResponse MakeIngestResponse(ClusterId cluster_id, const BatchOptions& options,
                                  const ParsedBatch& batch, WriteResult result) {
  nlohmann::ordered_json document = {
      {"inserted", result.inserted_count},
      {"duplicates", result.duplicate_count},
      {"token", FormatToken(cluster_id, result.token_index, result.token_history_id)}};
  if (result.erased_count > 0) document["erased"] = result.erased_count;
  if (result.uncertain_count > 0) document["uncertain_duplicates"] = result.uncertain_count;
  if (options.should_report_invalid) document["rejected"] = DescribeRejections(batch);
  if (result.error.ok()) return MakeJsonResponse(document);

  for (uint32_t& index : result.unsaved_indexes) index = batch.GetEventIndex(index);
  document["unsaved"] = result.unsaved_indexes;
  return MakeErrorResponse(
      IsRetryable(result.error) ? 503 : 500,
      fmt::format("{} of {} events were not confirmed: {}", result.unsaved_indexes.size(),
                  batch.row_count, result.error),
      document);
}

void CountEvents(const ParsedBatch& batch, const WriteResult& result, RequestMetrics& metrics) {
  metrics.inserted_event_count += result.inserted_count - result.repeated_count;
  metrics.duplicate_event_count += result.duplicate_count + result.repeated_count;
  metrics.unsaved_event_count += result.unsaved_indexes.size();
  metrics.rejected_event_count += batch.rejected.size();
}

}  // namespace

Status CheckIngestParameters(const EndpointCall& call) { return GetBatchOptions(call).status(); }

std::optional<int64_t> FindNewestSampleTime(const EndpointCall& call,
                                            std::string_view body_prefix) {
  StatusOr<BatchOptions> options = GetBatchOptions(call);
  if (!options.ok() || options->encoding != ContentEncoding::kIdentity) return std::nullopt;
  options->should_report_invalid = true;  // The prefix may end within an event.
  options->max_row_count = kSampleRowCount;
  const StatusOr<ParsedBatch> batch = ParseBatch(body_prefix.substr(0, kMaxSampleSize), *options);
  if (!batch.ok() || batch->row_count == 0) return std::nullopt;
  return std::ranges::max(SplitRows(batch->rows), {}, &RowView::GetTime).GetTime();
}

EndpointResult IngestEvents(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(BatchOptions options, GetBatchOptions(call));
  // HTTP defines such a body as empty, so a 200 would acknowledge events that were never read.
  if (call.request.lacks_body_length) {
    co_return absl::InvalidArgumentError(
        "a batch needs Content-Length or Transfer-Encoding: chunked");
  }
  OffsetRecorder& offset_recorder = call.router.GetOffsetRecorder();
  if (options.time_zone) {
    options.changed_times = co_await offset_recorder.FetchChangedTimes(*options.time_zone);
  }
  const std::optional<uint64_t> request_digest = co_await ComputeRequestDigest(call);
  const auto reservation = std::make_shared<Reservation>(std::move(call.request.body_reservation));
  StatusOr<ParsedBatch> batch =
      co_await ParseNewEvents(call, std::move(call.request.body), options, reservation);
  LogInvalidEvents(batch);
  if (!batch.ok()) co_return batch.status();
  if (IsRetraction(call)) {
    LogInfo(kRetractionMessage, {{"event_count", batch->row_count}});
    batch->rows =
        co_await RunOnWorker(call.runtime.workers, Lane::kCompute,
                             [rows = std::move(batch->rows)] { return MakeRetractionRows(rows); });
  }
  CO_RETURN_IF_ERROR(ReserveBatchMemory(*reservation, batch->GetMemorySize()));
  if (options.time_zone && !batch->local_times.IsEmpty()) {
    CO_RETURN_IF_ERROR(co_await call.router.GetZoneVerifier().CheckLocalTimes(*options.time_zone,
                                                                              batch->local_times));
    CO_RETURN_IF_ERROR(co_await offset_recorder.RecordTimes(*options.time_zone, batch->local_times,
                                                            options.changed_times));
  }
  WriteResult result;
  if (batch->row_count > 0) {
    result = co_await call.router.WriteRows(std::move(batch->rows), {}, request_digest);
  }
  if (result.was_refused) co_return result.error;
  if (!IsRetraction(call)) CountEvents(*batch, result, call.metrics);
  const TimePoint confirmation_time = result.last_confirmation_time;
  ServerResponse response = MakeIngestResponse(call.cluster_id, options, *batch, std::move(result));
  if (confirmation_time != TimePoint::max()) response.confirmation_time = confirmation_time;
  response.reservation = reservation;  // The events are saved, so a 429 must not replace it.
  co_return response;
}

}  // namespace waybill
