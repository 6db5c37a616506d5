// Reads the change feed, and applies its pages to another cluster.
#include <nlohmann/json.hpp>

#include "common/log.h"
#include "event/erasure.h"
#include "event/timestamp.h"
#include "gateway/auth/access_policy.h"
#include "gateway/cursor.h"
#include "gateway/endpoints.h"
#include "gateway/feed_cursor.h"
#include "gateway/json/change_json.h"
#include "gateway/partition.h"
#include "gateway/read_request.h"
#include "manifest/api_keys.h"
#include "query/change_page.h"
#include "router/response_rows.h"

namespace waybill {
namespace {

constexpr uint32_t kDefaultChangeLimit = 1'000;
constexpr uint32_t kMaxWaitMilliseconds = 30'000;
constexpr Backoff kPollBackoff(10ms, 100ms);
// An empty page covers every write that was acknowledged this long before the reply.
constexpr Duration kMaxEmptyPageAge = 900ms;
// How long beyond wait_ms a request waits while the feed yields to writes. The Python client allows
// 5 s.
constexpr Duration kMaxPacingDelay = 3s;
constexpr int kMaxSlowReadCount = 3;
constexpr size_t kMaxInlineRenderBytes = 64 * kKiB;
// The source has checked "to" against its own clock.
constexpr int64_t kMaxClockDifferenceUs = kMicrosecondsPerDay;
constexpr LogMessage kErasureMessage("applying an erasure", /*is_audit=*/true);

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
      AppendChangeJson(row, chunk.order_versions(index++), json);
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

// Returns the first page with a change, or an empty one after deadline or once the node stops.
Task<StatusOr<FeedPage>> WaitForChanges(EndpointCall& call, FeedCursor& cursor, uint32_t limit,
                                        TimePoint deadline) {
  Clock& clock = call.runtime.clock;
  Backoff backoff = kPollBackoff;
  const TimePoint pacing_deadline = std::max(deadline, clock.GetTime()) + kMaxPacingDelay;
  // The first read is never strong, so a consumer that finds changes costs no coordinator anything.
  bool is_last = false;
  for (int slow_read_count = 0; slow_read_count < kMaxSlowReadCount;) {
    TimePoint start_time;
    StatusOr<FeedPage> page = co_await call.router.GetChangeReader().ReadPacedPage(
        cursor, limit, /*is_strong=*/is_last, pacing_deadline, start_time);
    if (!page.ok() || page->row_count > 0 || !page->invalidation_reason.empty() ||
        (is_last && clock.GetTime() - start_time <= kMaxEmptyPageAge)) {
      co_return page;
    }
    slow_read_count += is_last;
    co_await SleepUntil(clock, std::min(deadline, clock.GetTime() + backoff.GetNextDelay()));
    is_last = clock.GetTime() >= deadline || call.is_draining();
  }
  co_return MakeError(StatusCode::kUnavailable,
                      "the shards needed over {} ms to confirm that they have no change",
                      kMaxEmptyPageAge / 1ms);
}

Task<Status> CheckAndLogErasures(const EndpointCall& call, std::string_view rows) {
  const auto key = FindRequestKey(call.request, call.router.GetTopology().get());
  for (const RowView row : SplitRows(rows)) {
    const std::optional<Erasure> erasure = ParseErasureRow(row);
    if (!erasure || erasure->kind == Erasure::Kind::kReorder) continue;
    const std::string to_text = FormatTimestamp(erasure->time_range.last + 1);
    if (erasure->kind == Erasure::Kind::kErase &&
        erasure->time_range.last > call.runtime.clock.GetWallTimeUs() + kMaxClockDifferenceUs) {
      // The refusal is final, so this node's clock alone must not decide it.
      CO_ASSIGN_OR_RETURN(
          const int64_t now_us,
          co_await call.router.GetClusterClock().WaitForTimeUs(ClockEvidence::kMajority));
      if (erasure->time_range.last > now_us + kMaxClockDifferenceUs) {
        co_return MakeError(StatusCode::kInvalidArgument,
                            R"(an erasure's "to" ({}) is over a day after the cluster's time)",
                            to_text);
      }
    }
    LogInfo(kErasureMessage,
            {{"type", GetErasureKindName(erasure->kind)},
             {"shipment_id", erasure->shipment_id},
             {"to", to_text},
             {"key_id", key != nullptr ? FormatKeyId(GetKeyId(key->digest())) : ""}});
  }
  co_return OkStatus();
}

// Erasures and reorders commute with inserts, so one write has the effect of the page's order.
Task<StatusOr<WriteResult>> WriteChanges(Router& router, const ParsedChanges& changes) {
  if (changes.rows.empty()) co_return WriteResult();
  WriteResult result = co_await router.WriteRows(changes.rows, changes.order_versions);
  CO_RETURN_IF_ERROR(result.error);
  if (result.duplicate_count == 0) co_return result;
  // A client may have sent an event to both clusters. The lower order version wins.
  CO_ASSIGN_OR_RETURN(std::string reorder_rows, co_await router.GetChangeReader().MakeReorderRows(
                                                    changes.rows, changes.order_versions));
  if (reorder_rows.empty()) co_return result;
  WriteResult reorder_result = co_await router.WriteRows(std::move(reorder_rows));
  CO_RETURN_IF_ERROR(reorder_result.error);
  reorder_result.inserted_count = reorder_result.duplicate_count = 0;
  result.AddResult(reorder_result);
  co_return result;
}

}  // namespace

EndpointResult ApplyChanges(EndpointCall& call) {
  CO_RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kChangeFeedFeature));
  // The job may outlive a cancelled request, and so must the body's reservation.
  const auto reservation = std::make_shared<Reservation>(std::move(call.request.body_reservation));
  auto parse = [body = std::move(call.request.body), reservation,
                cutoff_us = call.router.GetTopology()->GetCutoff()] {
    return ParseChangePage(body, cutoff_us);
  };
  CO_ASSIGN_OR_RETURN(const ParsedChanges changes,
                      co_await RunOnWorker(call.runtime.workers, Lane::kCompute, std::move(parse)));
  CO_RETURN_IF_ERROR(co_await CheckAndLogErasures(call, changes.rows));
  CO_ASSIGN_OR_RETURN(const WriteResult result, co_await WriteChanges(call.router, changes));
  co_return MakeJsonResponse(
      {{"inserted", result.inserted_count},
       {"duplicates", result.duplicate_count},
       {"expired", changes.expired_count},
       {"token", FormatToken(call.cluster_id, result.token_index, result.token_history_id)},
       {"cluster_id", fmt::format("{:016x}", call.cluster_id)}});
}

EndpointResult ReadChanges(EndpointCall& call) {
  const Parameters& parameters = call.parameters;
  CO_RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kChangeFeedFeature));
  CO_ASSIGN_OR_RETURN(const auto limit, parameters.GetInteger("limit", 1, kMaxChangeCount));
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
          R"(the cursor belongs to another "partition"; continue it with its own)");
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
