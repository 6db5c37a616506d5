// The change feed.
#include "event/erasure.h"
#include "event/event_renderer.h"
#include "event/json_text.h"
#include "event/timestamp.h"
#include "gateway/endpoints.h"
#include "gateway/feed_cursor.h"
#include "gateway/partition.h"
#include "gateway/read_request.h"
#include "query/change_page.h"
#include "router/response_rows.h"

namespace waybill {
namespace {

constexpr uint32_t kDefaultChangeLimit = 1'000;
constexpr uint32_t kMaxChangeLimit = 10'000;
constexpr uint32_t kMaxWaitMilliseconds = 30'000;
constexpr Backoff kPollBackoff(10ms, 100ms);
// An empty page covers every write that was acknowledged this long before the reply.
constexpr Duration kMaxEmptyPageAge = 900ms;
constexpr int kMaxSlowReadCount = 3;
constexpr size_t kMaxInlineRenderBytes = 64 * kKiB;

// Such texts sort as the signed versions do.
void AppendOrder(uint64_t order_version, std::string& json) {
  fmt::format_to(std::back_inserter(json), R"(,"order":"{:016x}")",
                 order_version ^ uint64_t{1} << 63);
}

void AppendDigest(Fingerprint digest, std::string& json) {
  json += R"(,"event_digest":")";
  json += FormatEventDigest(digest);
  json += '"';
}

void AppendTime(std::string_view name, int64_t time_us, std::string& json) {
  fmt::format_to(std::back_inserter(json), R"(,"{}":"{}")", name, FormatTimestamp(time_us));
}

void AppendErasure(const Erasure& erasure, std::string& json) {
  fmt::format_to(std::back_inserter(json), R"({{"type":"{}","shipment_id":)",
                 GetErasureKindName(erasure.kind));
  AppendJsonString(erasure.shipment_id, json);
  if (erasure.kind == Erasure::Kind::kErase) {
    if (erasure.time_range.first != TimeRange().first) {
      AppendTime("from", erasure.time_range.first, json);
    }
    AppendTime("to", erasure.time_range.last + 1, json);
  } else {
    AppendTime("event_time", erasure.time_range.first, json);
    AppendDigest(erasure.event_digest, json);
  }
  if (erasure.kind == Erasure::Kind::kReorder) AppendOrder(erasure.order_version, json);
}

StatusOr<std::string> RenderPage(const FeedPage& page, std::string_view next_cursor) {
  constexpr size_t kOverheadPerRow = 320;
  std::string json;
  json.reserve(page.byte_count + page.row_count * kOverheadPerRow + 4 * kKiB);
  json += R"({"changes":[)";
  for (const proto::ChangesResponse& chunk : page.chunks) {
    ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseResponseRows(chunk.rows()));
    if (std::ssize(rows) != chunk.order_versions_size()) {
      return MakeError(StatusCode::kInternal, "a replica returned {} rows and {} order_versions",
                       rows.size(), chunk.order_versions_size());
    }
    for (int index = 0; const RowView row : rows) {
      if (json.back() != '[') json += ',';
      const uint64_t order_version = chunk.order_versions(index++);
      if (const std::optional<Erasure> erasure = ParseErasureRow(row)) {
        AppendErasure(*erasure, json);
      } else {
        json += R"({"type":"event","event":)";
        AppendEventJson(row, json);
        AppendDigest(row.ComputeTieBreaker(), json);
        AppendOrder(order_version, json);
      }
      json += '}';
    }
  }
  fmt::format_to(std::back_inserter(json),
                 R"(],"next_cursor":"{}","has_more":{}}})"
                 "\n",
                 next_cursor, page.has_more);
  return json;
}

ServerResponse MakeGoneResponse(std::string_view reason) {
  return MakeErrorResponse(
      410, fmt::format("the cursor cannot be continued, because {}; discard what was derived from "
                       "it, and start again with start=oldest",
                       reason));
}

// Returns the first page with a change, or an empty one after deadline.
Task<StatusOr<FeedPage>> WaitForChanges(EndpointCall& call, FeedCursor& cursor, uint32_t limit,
                                        TimePoint deadline) {
  Clock& clock = call.runtime.clock;
  Backoff backoff = kPollBackoff;
  // The first read is never strong, so a consumer that finds changes costs no coordinator anything.
  bool is_last = false;
  for (int slow_read_count = 0; slow_read_count < kMaxSlowReadCount;) {
    const TimePoint start_time = clock.GetTime();
    StatusOr<FeedPage> page =
        co_await call.router.GetChangeReader().ReadPage(cursor, limit, /*is_strong=*/is_last);
    if (!page.ok() || page->row_count > 0 || !page->invalidation_reason.empty() ||
        (is_last && clock.GetTime() - start_time <= kMaxEmptyPageAge)) {
      co_return page;
    }
    slow_read_count += is_last;
    co_await SleepUntil(clock, std::min(deadline, clock.GetTime() + backoff.GetNextDelay()));
    is_last = clock.GetTime() >= deadline;
  }
  co_return MakeError(StatusCode::kUnavailable,
                      "the shards needed over {} ms to confirm that they have no change",
                      kMaxEmptyPageAge / 1ms);
}

}  // namespace

EndpointResult ReadChanges(EndpointCall& call) {
  const Parameters& parameters = call.parameters;
  CO_RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kChangeFeedFeature));
  CO_ASSIGN_OR_RETURN(const auto limit, parameters.GetInteger("limit", 1, kMaxChangeLimit));
  CO_ASSIGN_OR_RETURN(const auto wait_ms,
                      parameters.GetInteger("wait_ms", 0, kMaxWaitMilliseconds));
  CO_ASSIGN_OR_RETURN(const bool starts_now, parameters.GetChoice("start", {"oldest", "now"}));
  CO_ASSIGN_OR_RETURN(const HashRange partition, GetPartitionRange(parameters));
  const std::string* const cursor_text = parameters.FindValue("cursor");
  if ((cursor_text == nullptr) == (parameters.FindValue("start") == nullptr)) {
    co_return absl::InvalidArgumentError(
        R"(exactly one of "cursor" and "start" ("now" or "oldest") is required)");
  }
  const TimePoint deadline = call.runtime.clock.GetTime() + wait_ms.value_or(0) * 1ms;
  FeedCursor cursor = FeedCursor::MakeOldest(partition);
  if (cursor_text != nullptr) {
    CO_ASSIGN_OR_RETURN(ParsedFeedCursor parsed, ParseFeedCursor(*cursor_text));
    if (parsed.cluster_id != call.cluster_id) {
      co_return MakeGoneResponse(fmt::format("it belongs to cluster {:016x}", parsed.cluster_id));
    }
    cursor = std::move(parsed.cursor);
    if (parameters.FindValue("partition") != nullptr && cursor.GetHashRange() != partition) {
      co_return absl::InvalidArgumentError(
          R"(the cursor belongs to another "partition"; omit that parameter to keep the cursor's)");
    }
  } else if (starts_now) {
    CO_RETURN_IF_ERROR(
        (co_await call.router.GetChangeReader().ReadPage(cursor, 0, /*is_strong=*/true)).status());
  }

  CO_ASSIGN_OR_RETURN(
      FeedPage page,
      co_await WaitForChanges(call, cursor, limit.value_or(kDefaultChangeLimit), deadline));
  if (!page.invalidation_reason.empty()) co_return MakeGoneResponse(page.invalidation_reason);
  const bool is_small = page.byte_count <= kMaxInlineRenderBytes;
  auto render = [page = std::move(page), next_cursor = FormatFeedCursor(call.cluster_id, cursor)] {
    return RenderPage(page, next_cursor);
  };
  CO_ASSIGN_OR_RETURN(
      std::string body,
      is_small ? render()
               : co_await RunOnWorker(call.runtime.workers, Lane::kCompute, std::move(render)));
  co_return ServerResponse{.body = std::move(body)};
}

}  // namespace waybill
