#include "common/bytes.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "gateway/partition.h"
#include "gateway/read_request.h"
#include "gateway/response_compressor.h"
#include "part/row_order.h"
#include "query/timeline_position.h"
#include "router/order_confirmation.h"
#include "router/read_continuation.h"
#include "router/response_rows.h"

namespace waybill {
namespace {

constexpr size_t kUniformChunkSize = 256 * kKiB;
// Proxies and clients take a long silence for a stall.
constexpr Duration kMaxChunkDelay = 1s;

// Renders the rows that follow start, if it is set, as NDJSON.
StatusOr<std::string> RenderLines(std::string_view row_bytes,
                                  const std::optional<ExportPosition>& start,
                                  const KeyScope& scope) {
  ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseResponseRows(row_bytes));
  auto row = rows.begin();
  while (start && row != rows.end() && !start->Precedes(*row)) ++row;
  std::string lines = MakeJsonBuffer(row_bytes, rows.size());
  for (; row != rows.end(); ++row) {
    scope.AppendEvent(*row, lines);
    lines += '\n';
  }
  return lines;
}

class ExportStream final : public BodyStream {
 public:
  ExportStream(EndpointCall& call, proto::ExportRequest request,
               std::optional<ExportPosition> start, Reservation reservation)
      : workers_(call.runtime.workers),
        router_(call.router),
        clock_(call.runtime.clock),
        scope_(call.scope),
        accepts_progress_(call.request.accepts_progress),
        compressor_(ResponseCompressor::Create(call.request.accept_encoding)),
        next_request_(std::move(request)),
        start_(std::move(start)),
        reservation_(std::move(reservation)) {}

  // Fetches the page that the next ReadChunk returns. If the client accepts progress bytes, a slow
  // fetch continues in the background, and the page is empty meanwhile.
  Task<Status> FetchPage() {
    if (!fetch_result_) tasks_.Spawn(StoreFetchResult(fetch_result_.emplace()));
    if (accepts_progress_ &&
        !co_await fetch_result_->WaitUntil(clock_, clock_.GetTime() + kMaxSilenceDuration)) {
      lines_.emplace();
      co_return OkStatus();
    }
    StatusOr<std::string> lines = co_await fetch_result_->TakeValue();
    fetch_result_.reset();
    CO_ASSIGN_OR_RETURN(lines_, std::move(lines));
    co_return OkStatus();
  }

  // Whether the fetched page has no line, and another page follows.
  bool IsPageSkippable() const { return lines_->empty() && next_request_; }

  Task<StatusOr<std::optional<std::string>>> ReadChunk() override {
    return scope_.IsLimited() ? ReadUniformChunk() : ReadPage();
  }

  Task<std::string> EncodeBytes(std::string bytes, bool is_last) override {
    if (!compressor_) co_return bytes;
    co_return co_await RunOnWorker(workers_, Lane::kCompute,
                                   [compressor = compressor_, bytes = std::move(bytes), is_last] {
                                     return compressor->CompressBytes(bytes, is_last);
                                   });
  }

  std::string FormatEncodingHeaders() const {
    const std::string header = "Vary: Accept-Encoding\r\n";
    return compressor_ ? fmt::format("{}Content-Encoding: {}\r\n", header, compressor_->GetName())
                       : header;
  }

 private:
  Task<StatusOr<std::optional<std::string>>> ReadPage() {
    if (!lines_ && (next_request_ || fetch_result_)) CO_RETURN_IF_ERROR(co_await FetchPage());
    co_return std::exchange(lines_, std::nullopt);
  }

  // The end of a page depends on hidden rows and fields. This chunk ends with the line that fills
  // kUniformChunkSize, unless the export ends or fails, or the scan takes kMaxChunkDelay.
  Task<StatusOr<std::optional<std::string>>> ReadUniformChunk() {
    const TimePoint deadline = clock_.GetTime() + kMaxChunkDelay;
    const auto find_line_end = [this] {
      return buffer_.find('\n', buffer_offset_ + kUniformChunkSize - 1);
    };
    while (find_line_end() == std::string::npos && !end_status_ && clock_.GetTime() < deadline) {
      const StatusOr<std::optional<std::string>> page = co_await ReadPage();
      if (page.ok() && page->has_value()) {
        buffer_.erase(0, std::exchange(buffer_offset_, 0)).append(**page);
      } else {
        end_status_ = page.status();
      }
    }
    if (buffer_offset_ == buffer_.size() && end_status_) {
      CO_RETURN_IF_ERROR(*end_status_);
      co_return std::nullopt;
    }
    const size_t line_end = find_line_end();
    const size_t offset = std::exchange(
        buffer_offset_, line_end == std::string::npos ? buffer_.size() : line_end + 1);
    co_return buffer_.substr(offset, buffer_offset_ - offset);
  }

  Task<> StoreFetchResult(Future<StatusOr<std::string>> result) {
    result.SetValue(co_await FetchLines());
  }

  Task<StatusOr<std::string>> FetchLines() {
    CO_ASSIGN_OR_RETURN(proto::ExportResponse page,
                        co_await router_.ReadExportPage(std::move(*next_request_)));
    next_request_.reset();
    if (page.has_next()) next_request_ = std::move(*page.mutable_next());
    // Rendering a page on the event loop would delay acknowledgements by milliseconds.
    co_return co_await RunOnWorker(workers_, Lane::kCompute,
                                   [rows = std::move(*page.mutable_rows()), start = start_,
                                    scope = scope_] { return RenderLines(rows, start, scope); });
  }

  WorkerPool& workers_;
  Router& router_;
  Clock& clock_;
  const KeyScope scope_;
  bool accepts_progress_;
  std::shared_ptr<ResponseCompressor> compressor_;  // A worker may outlive the stream.
  std::optional<proto::ExportRequest> next_request_;
  std::optional<ExportPosition> start_;
  std::optional<std::string> lines_;
  std::optional<Future<StatusOr<std::string>>> fetch_result_;
  std::string buffer_;  // Of ReadUniformChunk, which has returned the bytes before buffer_offset_.
  size_t buffer_offset_ = 0;
  std::optional<Status> end_status_;  // Set once no page follows buffer_.
  Reservation reservation_;
  TaskScope tasks_;
};

// A limited key computes its cursor from the fields that it sees. No replica may get that tie
// breaker, or its answer would confirm a guess of a hidden event.
Task<Status> TranslateTieBreaker(EndpointCall& call, const proto::ReadOptions& options,
                                 ExportPosition& position) {
  if (position.tie_breaker == Fingerprint{}) co_return OkStatus();
  proto::TimelineRequest request;
  request.set_shipment_id(position.shipment_id);
  *request.mutable_options() = options;
  IntersectTimeRange({position.time_us, position.time_us}, *request.mutable_options());
  // The cursor has no version, and an older replica could lack its event.
  RequirePreviousVersion(kUnknownVersion, *request.mutable_options());
  for (uint64_t remaining_count = std::max<uint64_t>(position.tie_count, 1);;) {
    request.set_limit(std::min<uint64_t>(remaining_count, INT32_MAX));
    CO_ASSIGN_OR_RETURN(const auto page, co_await call.router.ReadTimeline(request));
    CO_ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseResponseRows(page.rows()));
    if (rows.empty() && !request.has_after()) {
      // After an erasure or an expiry of the whole time, nothing can be repeated or missed.
      position.tie_breaker = {};
      co_return OkStatus();
    }
    remaining_count -= rows.size();
    std::string buffer;
    if (remaining_count == 0 &&
        call.scope.ProjectRow(rows.back(), buffer).ComputeTieBreaker() == position.tie_breaker) {
      position.tie_breaker = rows.back().ComputeTieBreaker();
      co_return OkStatus();
    }
    if (remaining_count == 0 || rows.empty() || !page.has_more()) break;
    ToProto(TimelinePosition::FromRow(rows.back(), page.last_order_version()),
            request.mutable_after());
    RequirePreviousVersion(page.manifest_version(), *request.mutable_options());
  }
  co_return absl::InvalidArgumentError(
      "the event of the cursor is not at its position; use 32 zeros as the tie breaker, and drop "
      "the lines that were received already");
}

// A client that follows the manual of release 3 computes a cursor of row order from any line. After
// a rollback, release 3 would continue from it, and skip or repeat ties. So before the finalize,
// only a client that asks for the timeline's order gets it.
bool ShouldUseTimelineOrder(const EndpointCall& call, const std::optional<ExportPosition>& start) {
  const Topology& topology = *call.router.GetTopology();
  if (topology.HasFeature(kOrderStampFeature)) return true;
  if (start && start->tie_breaker != Fingerprint{}) return start->has_timeline_order;
  return call.request.cursor_format == kTimelineOrderFormat && CanConfirmOrders(topology);
}

}  // namespace

EndpointResult ExportEvents(EndpointCall& call) {
  if (!call.request.accepts_chunks && !call.request.accepts_progress) {
    co_return MakeError(
        StatusCode::kInvalidArgument,
        "an HTTP/1.0 response has no terminator, so a broken export would look complete; use "
        "HTTP/1.1 (in nginx, proxy_http_version 1.1), run `waybill export`, or send the header "
        "{}: 1 and require the final carriage return",
        kProgressHeaderName);
  }
  proto::ExportRequest request;
  CO_RETURN_IF_ERROR(LoadReadOptions(call, *request.mutable_options()));
  CO_ASSIGN_OR_RETURN(HashRange hash_range, GetPartitionRange(call.parameters));
  std::optional<ExportPosition> start;
  if (const std::string* const cursor = call.parameters.FindValue("cursor")) {
    CO_ASSIGN_OR_RETURN(start, ParseExportCursor(*cursor));
  }
  const bool has_timeline_order = ShouldUseTimelineOrder(call, start);
  request.set_has_timeline_order(has_timeline_order);
  if (start) {
    const uint64_t hash = HashShipmentId(start->shipment_id);
    if (!hash_range.Contains(hash)) {
      co_return absl::InvalidArgumentError(
          R"(the cursor's shipment is not in this "partition"; resume with the partition of the first request)");
    }
    hash_range.first = hash;
    if (call.scope.IsLimited())
      CO_RETURN_IF_ERROR(co_await TranslateTieBreaker(call, request.options(), *start));
    if (has_timeline_order) {
      start->FillTimelineOrderRequest(request);
      start.reset();
    } else {
      request.set_after_row(start->MakePrecedingRow());
    }
  }
  ToProto(hash_range, request.mutable_hash_range());

  Reservation reservation;
  if (!reservation.TryGrow(call.export_budget, 1)) {
    co_return MakeError(StatusCode::kResourceExhausted,
                        "this node is already serving its limit of {} exports", kMaxExportCount);
  }
  auto stream = std::make_unique<ExportStream>(call, std::move(request), std::move(start),
                                               std::move(reservation));
  // Before the status line is sent, a failure can still be an ordinary error response.
  // Without a first byte, a body that breaks off could look like an empty result behind a proxy.
  const bool needs_first_line = call.request.method != "HEAD" && !call.request.accepts_progress;
  do {
    CO_RETURN_IF_ERROR(co_await stream->FetchPage());
  } while (needs_first_line && stream->IsPageSkippable());
  ServerResponse response{.content_type = kNdjsonMediaType,
                          .extra_headers = stream->FormatEncodingHeaders()};
  response.stream = std::move(stream);
  response.extra_headers +=
      fmt::format("{}: {}\r\n", kExportFormatHeaderName,
                  has_timeline_order ? kTimelineOrderFormat : kRowOrderFormat);
  // By default nginx would withhold the first lines and the progress bytes.
  response.extra_headers += "X-Accel-Buffering: no\r\n";
  // It announces the end byte, in case the body breaks off before its first byte.
  if (call.request.accepts_progress) {
    response.extra_headers += fmt::format("{}: 1\r\n", kProgressHeaderName);
  }
  co_return response;
}

}  // namespace waybill
