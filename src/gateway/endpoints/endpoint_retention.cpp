// The endpoints that show and change the retention.
#include <nlohmann/json.hpp>

#include "gateway/json/retention_json.h"
#include "gateway/read_request.h"
#include "manifest/proto_conversion.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 100ms;
// The sum of these three stays below the time after which the CLI repeats a request.
constexpr Duration kExpiryTimeout = 6s;
constexpr Duration kReplicaSyncTimeout = 2s;
constexpr Duration kStalenessBound = 1s;

StatusOr<proto::UpdateRetentionRequest> ReadUpdateRequest(EndpointCall& call) {
  RETURN_IF_ERROR(ReadBodyParameters(call, {"confirm", "dry_run"}));
  const std::string* const duration = call.parameters.FindValue("duration");
  if (duration == nullptr) {
    return absl::InvalidArgumentError(R"("duration" is missing; expected off, or such as 30d)");
  }
  ASSIGN_OR_RETURN(const int64_t duration_us, ParseRetentionDuration(*duration));
  ASSIGN_OR_RETURN(const bool is_confirmed,
                   call.parameters.GetChoice("confirm", {"false", "true"}));
  ASSIGN_OR_RETURN(const bool is_dry_run, call.parameters.GetChoice("dry_run", {"false", "true"}));
  proto::UpdateRetentionRequest request;
  request.set_duration_us(duration_us);
  request.set_is_confirmed(is_confirmed);
  request.set_is_dry_run(is_dry_run);
  return request;
}

Task<StatusOr<uint64_t>> GetExpectedRevision(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const auto revision, call.parameters.GetInteger("revision", 0, UINT32_MAX));
  if (revision) co_return *revision;
  CO_ASSIGN_OR_RETURN(const auto current,
                      co_await call.router.CallCoordinator(kUpdateRetentionMethod, {}));
  co_return current.retention().revision();
}

Task<StatusOr<proto::UpdateRetentionResponse>> SendUpdate(EndpointCall& call,
                                                          proto::UpdateRetentionRequest request) {
  auto response = co_await call.router.CallCoordinator(kUpdateRetentionMethod, std::move(request));
  // A coordinator avoids kUnavailable, which would make another one take over.
  if (absl::IsResourceExhausted(response.status())) {
    co_return absl::UnavailableError(response.status().message());
  }
  co_return response;
}

// Replicas that reach no coordinator serve bounded reads once all of them agree. A strong read
// gives one replica of each shard cutoff_us, which prevents an agreement on an earlier cutoff.
Task<Status> SyncReplicaCutoffs(EndpointCall& call, int64_t cutoff_us) {
  proto::AggregateRequest request;
  request.mutable_options()->set_consistency(proto::CONSISTENCY_STRONG);
  // An expired time selects no part.
  ToProto(TimeRange{cutoff_us - 1, cutoff_us - 1}, request.mutable_options()->mutable_time_range());
  request.mutable_grouping()->add_aggregates()->set_function(proto::AGGREGATE_FUNCTION_COUNT);
  const auto result =
      co_await call.router.GetQueryRouter().ComputeAggregates(request, kReplicaSyncTimeout);
  if (result.ok()) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable,
                      "the change is in effect, but reads may return expired events until every "
                      "shard has confirmed it; repeat the request: {}",
                      result.status());
}

// Returns when bounded reads omit the events below the new cutoff, or after a timeout. Updates
// response.cutoff_us, from which the client can tell the two apart.
Task<Status> WaitForExpiry(EndpointCall& call, bool may_delete_events,
                           proto::UpdateRetentionResponse& response) {
  Clock& clock = call.runtime.clock;
  const int64_t cutoff_us = ReadCutoff(response.retention());
  if (response.cutoff_us() >= cutoff_us && !may_delete_events) co_return OkStatus();
  const TimePoint deadline = clock.GetTime() + kExpiryTimeout;
  while (response.cutoff_us() < cutoff_us && clock.GetTime() < deadline) {
    co_await SleepFor(clock, kPollInterval);
    const auto current = co_await call.router.CallCoordinator(kUpdateRetentionMethod, {});
    if (current.ok()) response.set_cutoff_us(std::min(current->cutoff_us(), cutoff_us));
  }
  if (may_delete_events && response.cutoff_us() >= cutoff_us) {
    CO_RETURN_IF_ERROR(co_await SyncReplicaCutoffs(call, cutoff_us));
  }
  co_await SleepFor(clock, kStalenessBound);
  co_return OkStatus();
}

}  // namespace

EndpointResult DescribeRetention(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call.router.CallCoordinator(kUpdateRetentionMethod, {}));
  co_return MakeJsonResponse(RenderRetention(response.retention(), response.cutoff_us()));
}

EndpointResult UpdateRetention(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(auto request, ReadUpdateRequest(call));
  CO_ASSIGN_OR_RETURN(const uint64_t revision, co_await GetExpectedRevision(call));
  request.set_expected_revision(revision);
  CO_ASSIGN_OR_RETURN(auto response, co_await SendUpdate(call, request));
  if (response.is_applied()) {
    // The plan cannot decide this, since that of a repeated request counts no event.
    const bool may_delete_events = request.is_confirmed() && request.duration_us() != 0;
    CO_RETURN_IF_ERROR(co_await WaitForExpiry(call, may_delete_events, response));
  }
  auto document = RenderRetention(response.retention(), response.cutoff_us());
  document["plan"] = RenderRetentionPlan(response.plan());
  if (response.is_applied() || request.is_dry_run()) co_return MakeJsonResponse(document);
  co_return MakeErrorResponse(
      409, response.plan().warning() + R"(; nothing was changed; to proceed, add "confirm": true)",
      document);
}

}  // namespace waybill
