#include <nlohmann/json.hpp>

#include "event/batch_parser.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"

namespace waybill {
namespace {

// A standard batch is parsed inline, which saves two thread hand-offs. A larger body would hold
// the event loop for too long.
constexpr size_t kMaxInlineParseSize = 512 * kKiB;
constexpr size_t kMaxSampleSize = 64 * kKiB;

StatusOr<BatchOptions> GetBatchOptions(const EndpointCall& call) {
  BatchOptions options;
  options.cutoff_us = call.router.GetTopology()->GetCutoff();
  options.format = call.media_type == kJsonMediaType ? BatchFormat::kJson : BatchFormat::kNdjson;
  ASSIGN_OR_RETURN(options.time_zone, call.parameters.GetTimeZone());
  ASSIGN_OR_RETURN(options.should_report_invalid,
                   call.parameters.GetChoice("on_invalid", {"fail", "report"}));
  return options;
}

// Refuses most batches for a congested shard by their first events. Otherwise parsing the retries
// would take the CPU time that the shard lacks.
Status CheckFirstEvents(const WriteRouter& router, std::string_view body, BatchOptions options) {
  if (body.size() <= kMaxSampleSize || !router.HasCongestedShard()) return OkStatus();
  options.max_row_count = WriteRouter::kSampleRowCount;
  options.should_report_invalid = false;
  const StatusOr<ParsedBatch> sample = ParseBatch(body.substr(0, kMaxSampleSize), options);
  // Rows take about half the bytes of their JSON. The full parse reports any error.
  return sample.ok() ? router.CheckSample(sample->rows, body.size() / 2) : OkStatus();
}

// Frees the body. A worker job shares reservation, since it outlives a cancelled request.
Task<StatusOr<ParsedBatch>> ParseBody(EndpointCall& call, std::string body, BatchOptions options,
                                      std::shared_ptr<Reservation> reservation) {
  if (body.size() <= kMaxInlineParseSize) co_return ParseBatch(body, options);
  // A shard's window may have filled by the end of a queue, which would waste the parse.
  Reservation thread;
  if (!thread.TryGrow(call.parse_budget, 1) && call.router.GetWriteRouter().HasCongestedShard()) {
    co_return MakeError(StatusCode::kResourceExhausted,
                        "a shard is overloaded, and this node is parsing {} other large batches",
                        kMaxParseCount);
  }
  co_return co_await RunOnWorker(
      call.runtime.workers, Lane::kParse,
      [body = std::move(body), options, reservation] { return ParseBatch(body, options); });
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
  nlohmann::ordered_json document = {{"inserted", result.inserted_count},
                                     {"duplicates", result.duplicate_count},
                                     {"token", FormatToken(cluster_id, result.token_index)}};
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

}  // namespace

EndpointResult IngestEvents(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const BatchOptions options, GetBatchOptions(call));
  CO_RETURN_IF_ERROR(CheckFirstEvents(call.router.GetWriteRouter(), call.request.body, options));
  const auto reservation = std::make_shared<Reservation>(std::move(call.request.body_reservation));
  StatusOr<ParsedBatch> batch =
      co_await ParseBody(call, std::move(call.request.body), options, reservation);
  if (!batch.ok()) co_return batch.status();
  // Numbers in canonical form can make the rows larger than the body.
  if (!reservation->TryGrow(batch->rows.size())) {
    co_return MakeError(StatusCode::kResourceExhausted,
                        "this node has no room for {} more bytes of events in flight",
                        batch->rows.size());
  }
  WriteResult result;
  if (batch->row_count > 0) result = co_await call.router.WriteRows(std::move(batch->rows));
  if (result.was_refused) co_return result.error;
  co_return MakeIngestResponse(call.cluster_id, options, *batch, std::move(result));
}

}  // namespace waybill
