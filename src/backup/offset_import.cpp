#include "backup/offset_import.h"

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/coordinator_client.h"
#include "event/zone_loader.h"
#include "manifest/proto_conversion.h"
#include "manifest/used_offsets.h"

namespace waybill {
namespace {

// Whether this node's rules for the zone of period give both ends of times its offset.
StatusOr<bool> MatchesLocalRules(const proto::UsedOffsets::Period& period, TimeRange times) {
  const StatusOr<absl::TimeZone> zone = LoadZoneFile(period.time_zone());
  if (absl::IsNotFound(zone.status())) return false;
  RETURN_IF_ERROR(zone.status());
  return zone->At(absl::FromUnixMicros(times.first)).offset == period.offset_seconds() &&
         zone->At(absl::FromUnixMicros(times.last)).offset == period.offset_seconds();
}

}  // namespace

Task<Status> ImportUsedOffsets(NodeContext& node, const proto::UsedOffsets& used) {
  const proto::Topology& topology = node.topology->GetMessage();
  if (ContainsUsedOffsets(topology.used_offsets(), used)) co_return OkStatus();
  CO_RETURN_IF_ERROR(node.topology->CheckFeature(kUsedOffsetsFeature));
  std::vector<std::string> addresses;
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_COORDINATOR) addresses.push_back(process.rpc_address());
  }
  if (addresses.empty()) co_return absl::UnavailableError("no coordinator has registered");
  CoordinatorClient coordinators(node.runtime, node.rpc, std::move(addresses));
  proto::AddUsedOffsetsRequest request;
  *request.mutable_change()->mutable_added() = used;
  request.mutable_change()->set_current_time_us(node.runtime.clock.GetWallTimeUs());
  co_return (co_await coordinators.Call(kAddUsedOffsetsMethod, std::move(request))).status();
}

StatusOr<std::vector<TimeShift>> ListTimeShifts(const proto::UsedOffsets& backup_offsets,
                                                const proto::UsedOffsets& cluster_offsets) {
  std::set<std::string> names;
  for (const auto& period : backup_offsets.periods()) names.insert(period.time_zone());
  for (const auto& period : cluster_offsets.periods()) names.insert(period.time_zone());
  ASSIGN_OR_RETURN(const auto zone_paths, ResolveZonePaths(names));
  std::map<std::string, std::vector<const proto::UsedOffsets::Period*>> periods_by_path;
  for (const auto& period : cluster_offsets.periods()) {
    periods_by_path[zone_paths.at(period.time_zone())].push_back(&period);
  }
  std::vector<TimeShift> shifts;
  for (const auto& source : backup_offsets.periods()) {
    for (const auto* target : periods_by_path[zone_paths.at(source.time_zone())]) {
      const int64_t seconds = int64_t{source.offset_seconds()} - target->offset_seconds();
      const TimeRange times =
          FromProto(source.times()).Intersect(ShiftTimes(FromProto(target->times()), -seconds));
      if (seconds == 0 || times.IsEmpty()) continue;
      // A backup has both offsets if its source had restored one with other tzdata.
      proto::UsedOffsets contradiction;
      auto& period = *contradiction.add_periods() = *target;
      ToProto(ShiftTimes(times, seconds), period.mutable_times());
      if (ContainsUsedOffsets(backup_offsets, contradiction)) continue;
      // Equal rules also give two offsets to the local times that repeat, but those are refused.
      ASSIGN_OR_RETURN(const bool is_source_current, MatchesLocalRules(source, times));
      ASSIGN_OR_RETURN(const bool is_target_current,
                       MatchesLocalRules(*target, ShiftTimes(times, seconds)));
      if (!is_source_current || !is_target_current) shifts.push_back({times, seconds * 1s / 1us});
    }
  }
  return shifts;
}

}  // namespace waybill
