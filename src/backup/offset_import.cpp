#include "backup/offset_import.h"

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordinator_client/coordinator_client.h"
#include "event/timestamp.h"
#include "event/zone_loader.h"
#include "manifest/proto_conversion.h"
#include "manifest/used_offsets.h"

namespace waybill {
namespace {

constexpr int kMaxImportAttemptCount = 50;
constexpr Duration kRefreshTimeout = 100ms;
constexpr size_t kMaxListedConflictCount = 5;

// Whether this node's rules for the zone of period give both ends of times its offset.
StatusOr<bool> MatchesLocalRules(const proto::UsedOffsets::Period& period, TimeRange times) {
  const StatusOr<absl::TimeZone> zone = LoadZoneFile(period.time_zone());
  if (absl::IsNotFound(zone.status())) return false;
  RETURN_IF_ERROR(zone.status());
  return zone->At(absl::FromUnixMicros(times.first)).offset == period.offset_seconds() &&
         zone->At(absl::FromUnixMicros(times.last)).offset == period.offset_seconds();
}

// Describes the local times to which the backup gives another offset than the cluster.
StatusOr<std::vector<std::string>> ListConflicts(const proto::UsedOffsets& backup_offsets,
                                                 const proto::UsedOffsets& cluster_offsets) {
  std::set<std::string> names;
  for (const auto& period : backup_offsets.periods()) names.insert(period.time_zone());
  for (const auto& period : cluster_offsets.periods()) names.insert(period.time_zone());
  ASSIGN_OR_RETURN(const auto zone_paths, ResolveZonePaths(names));
  std::map<std::string, std::vector<const proto::UsedOffsets::Period*>> periods_by_path;
  for (const auto& period : cluster_offsets.periods()) {
    periods_by_path[zone_paths.at(period.time_zone())].push_back(&period);
  }
  std::vector<std::string> conflicts;
  for (const auto& source : backup_offsets.periods()) {
    for (const auto* target : periods_by_path[zone_paths.at(source.time_zone())]) {
      const int64_t seconds = int64_t{source.offset_seconds()} - target->offset_seconds();
      const TimeRange times =
          FromProto(source.times()).Intersect(ShiftTimes(FromProto(target->times()), -seconds));
      if (seconds == 0 || times.IsEmpty()) continue;
      // A cluster that has both offsets has refused resends since it got the second one.
      proto::UsedOffsets addition;
      auto& period = *addition.add_periods() = source;
      ToProto(times, period.mutable_times());
      if (ContainsUsedOffsets(cluster_offsets, addition)) continue;
      // Equal rules also give two offsets to the local times that repeat, but those are refused.
      ASSIGN_OR_RETURN(const bool is_source_current, MatchesLocalRules(source, times));
      ASSIGN_OR_RETURN(const bool is_target_current,
                       MatchesLocalRules(*target, ShiftTimes(times, seconds)));
      if (is_source_current && is_target_current) continue;
      conflicts.push_back(
          fmt::format("{} from {} to {} ({:+} minutes from UTC in the backup, {:+} here)",
                      source.time_zone(), FormatTimestamp(times.first), FormatTimestamp(times.last),
                      source.offset_seconds() / 60.0, target->offset_seconds() / 60.0));
    }
  }
  return conflicts;
}

Status CheckNoConflict(const proto::UsedOffsets& backup_offsets,
                       const proto::UsedOffsets& cluster_offsets) {
  ASSIGN_OR_RETURN(auto conflicts, ListConflicts(backup_offsets, cluster_offsets));
  const size_t conflict_count = conflicts.size();
  if (conflict_count == 0) return OkStatus();
  conflicts.resize(std::min(conflict_count, kMaxListedConflictCount));
  return MakeError(
      StatusCode::kFailedPrecondition,
      "no event was restored, because this cluster has converted local times with other tzdata "
      "than the backup, so an event that both have would be stored twice; restore into an empty "
      "cluster, or pass --allow-other-tzdata if no event of these periods was sent to both "
      "(period_count={}): {}",
      conflict_count, fmt::join(conflicts, "; "));
}

Task<Status> AddUsedOffsets(NodeContext& node, proto::UsedOffsetsChange change) {
  std::vector<std::string> addresses;
  for (const proto::Process& process : node.topology->GetMessage().processes()) {
    if (process.role() == proto::ROLE_COORDINATOR) addresses.push_back(process.rpc_address());
  }
  if (addresses.empty()) co_return absl::UnavailableError("no coordinator has registered");
  CoordinatorClient coordinators(node.runtime, node.rpc, std::move(addresses));
  proto::AddUsedOffsetsRequest request;
  *request.mutable_change() = std::move(change);
  co_return (co_await coordinators.Call(kAddUsedOffsetsMethod, std::move(request))).status();
}

// Covers all times if a manifest is unreadable, which fails only the restore of its own range.
Task<TimeRange> ReadStoredTimes(const BackupTaskContext& context,
                                const proto::BackupDescriptor& descriptor) {
  TimeRange times = TimeRange::MakeEmpty();
  for (const proto::BackupManifestReference& reference : descriptor.manifests()) {
    const auto manifest = co_await context.worker.RunJob(
        [directory = context.directory, name = context.name, reference] {
          return directory.ReadManifest(name, reference);
        });
    if (!manifest.ok()) co_return TimeRange();
    for (const auto& entry : manifest->entries()) times.Include(FromProto(entry.time_range()));
  }
  co_return times;
}

}  // namespace

Task<Status> ImportUsedOffsets(const BackupTaskContext& context,
                               const proto::BackupDescriptor& descriptor,
                               bool allows_other_tzdata) {
  Clock& clock = context.node.runtime.clock;
  proto::UsedOffsets backup_offsets = descriptor.used_offsets();
  // Otherwise the finalize adds the period.
  if (!descriptor.has_complete_offsets() &&
      context.node.topology->HasFeature(kUnrecordedTimesFeature)) {
    AppendUnrecordedTimes(co_await ReadStoredTimes(context, descriptor), backup_offsets);
  }
  proto::UsedOffsetsChange change;
  MergeUsedOffsets(UnpackUsedOffsets(std::move(backup_offsets)), *change.mutable_added());
  change.set_current_time_us(clock.GetWallTimeUs());
  Status status;
  for (int attempt = 0; attempt < kMaxImportAttemptCount; ++attempt) {
    const SharedTopology topology = context.topology.GetTopology();
    const auto cluster_offsets = UnpackUsedOffsets(topology->GetMessage().used_offsets());
    if (ContainsUsedOffsets(cluster_offsets, change.added())) co_return OkStatus();
    if (!allows_other_tzdata) CO_RETURN_IF_ERROR(CheckNoConflict(change.added(), cluster_offsets));
    // Otherwise a client could add a conflict between the check and the change.
    if (topology->HasFeature(kOffsetImportFeature)) {
      change.set_expected_version(cluster_offsets.version());
    }
    status = co_await AddUsedOffsets(context.node, change);
    if (!absl::IsFailedPrecondition(status)) co_return status;
    context.topology.RequestRefresh(*topology);
    co_await context.topology.WaitForChange(*topology, clock.GetTime() + kRefreshTimeout);
  }
  co_return absl::UnavailableError(status.message());
}

}  // namespace waybill
