// The record of manifest/used_offsets.h, which a mirror copies beside the events.
#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "gateway/read_request.h"
#include "manifest/proto_conversion.h"
#include "manifest/used_offsets.h"
#include "query/change_page.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxBodySize = 8 * kMiB;  // Holds the largest record.
constexpr size_t kMaxZoneNameSize = 255;
constexpr int64_t kMaxOffsetSeconds = 24 * 3600;

bool IsZoneName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxZoneNameSize && !name.starts_with('/') &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) ||
                  std::string_view("/_+-").find(character) != std::string_view::npos;
         });
}

StatusOr<proto::UsedOffsets> ParsePeriods(const std::string& body) {
  proto::UsedOffsets parsed;
  try {
    const Json document = Json::parse(body);
    for (const Json& entry : document.at("periods").get_ref<const Json::array_t&>()) {
      proto::UsedOffsets::Period& period = *parsed.add_periods();
      period.set_time_zone(entry.at("timezone").get<std::string>());
      const auto offset_seconds = entry.at("offset_seconds").get<int64_t>();
      const TimeRange times{entry.at("first_us").get<int64_t>(),
                            entry.at("last_us").get<int64_t>()};
      if (!IsZoneName(period.time_zone()) || times.IsEmpty() ||
          offset_seconds < -kMaxOffsetSeconds || offset_seconds > kMaxOffsetSeconds) {
        return MakeError(StatusCode::kInvalidArgument,
                         "period {} has an invalid zone, offset or range",
                         parsed.periods_size() - 1);
      }
      period.set_offset_seconds(int32_t(offset_seconds));
      ToProto(times, period.mutable_times());
    }
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "the body is no list of periods: {}",
                     error.what());
  }
  proto::UsedOffsets merged;
  MergeUsedOffsets(parsed, merged);
  return merged;
}

ServerResponse RenderPeriods(const proto::UsedOffsets& record) {
  const proto::UsedOffsets unpacked = UnpackUsedOffsets(record);
  Json periods = Json::array();
  for (const proto::UsedOffsets::Period& period : unpacked.periods()) {
    periods.push_back({{"timezone", period.time_zone()},
                       {"offset_seconds", period.offset_seconds()},
                       {"first_us", period.times().first()},
                       {"last_us", period.times().last()}});
  }
  return MakeJsonResponse({{"periods", std::move(periods)}});
}

}  // namespace

EndpointResult DescribeUsedOffsets(EndpointCall& call) {
  co_return co_await RunOnWorker(call.runtime.workers, Lane::kCompute,
                                 [record = call.router.GetTopology()->GetMessage().used_offsets()] {
                                   return RenderPeriods(record);
                                 });
}

// If the two clusters have given a local time different offsets, the union refuses it from then on.
EndpointResult AddUsedOffsets(EndpointCall& call) {
  CO_RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kChangeFeedFeature));
  if (call.request.body.size() > kMaxBodySize) {
    co_return MakeError(StatusCode::kOutOfRange, "the request body has {} bytes; the limit is {}",
                        call.request.body.size(), kMaxBodySize);
  }
  proto::AddUsedOffsetsRequest request;
  proto::UsedOffsetsChange& change = *request.mutable_change();
  CO_ASSIGN_OR_RETURN(
      *change.mutable_added(),
      co_await RunOnWorker(call.runtime.workers, Lane::kCompute,
                           [body = std::move(call.request.body)] { return ParsePeriods(body); }));
  change.set_current_time_us(call.router.GetClusterClock().GetWallTimeUs());
  if (!change.added().periods().empty()) {
    CO_RETURN_IF_ERROR(
        (co_await call.router.CallCoordinator(kAddUsedOffsetsMethod, request)).status());
  }
  co_return MakeJsonResponse(Json::object());
}

}  // namespace waybill
