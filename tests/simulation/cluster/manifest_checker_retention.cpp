#include "simulation/cluster/manifest_checker.h"

namespace waybill {
namespace {

// The documented 110%, on a monotonic clock that may be 0.9% fast.
constexpr int64_t kMaxAdvancePercent = 111;

}  // namespace

bool ManifestChecker::HasExpired(RowView row) const {
  const ModelEvent* const event = model_.FindEvent(row);
  return event != nullptr && model_.HasExpired(*event);
}

std::optional<std::string> ManifestChecker::FindPendingExpiry() const {
  for (const auto& [id, shard] : shards_) {
    if (shard.cutoff_us < ReadCutoff(retention_))
      return fmt::format("shard {} has an old cutoff", id);
  }
  return std::nullopt;
}

std::optional<std::string> ManifestChecker::FindExpiredPart(const Server& node) const {
  for (const PartId id : ListStoredFiles(node.process.GetDisk()).part_ids) {
    const CommittedPart* const part = FindCommittedPart(id);
    if (part != nullptr && part->entry.part.time_range.last < ReadCutoff(retention_)) {
      return fmt::format("keeps the expired part {}", id);
    }
  }
  return std::nullopt;
}

std::optional<std::string> ManifestChecker::FindPartlyExpiredPart(const Server& node) const {
  for (const auto& [shard_id, shard] : shards_) {
    for (const auto& [id, part] : shard.live_parts) {
      if (shard.HasReplicaOn(node) && part->entry.part.time_range.first < shard.cutoff_us) {
        return fmt::format("has yet to rewrite the partly expired part {}", id);
      }
    }
  }
  return std::nullopt;
}

// A regressed log may repeat an expiry that the lost one had already decided.
bool ManifestChecker::IsExpiryEdit(const proto::ShardEffect& effect) const {
  const proto::ShardEdit& edit = effect.edit();
  return edit.has_cutoff_us() && edit.cutoff_us() <= model_.GetIngestCutoff() && !edit.has_head() &&
         edit.added().empty() && edit.removed().empty();
}

void ManifestChecker::ApplyRetention(const proto::LogRecord& record) {
  if (!record.has_initial_topology() && !record.topology().has_retention()) return;
  const proto::Retention& retention = record.has_initial_topology()
                                          ? record.initial_topology().retention()
                                          : record.topology().retention();
  const int64_t cutoff_us = ReadCutoff(retention);
  spdlog::info("log: version {:#x} has the retention {{{}}}", log_index_,
               retention.ShortDebugString());
  model_.RaiseIngestCutoff(cutoff_us);
  if (is_log_lost_) return;
  // A recovery may lose a cutoff that no shard has reached.
  const int64_t min_cutoff_us =
      record.has_initial_topology() ? highest_shard_cutoff_us_ : ReadCutoff(retention_);
  if (cutoff_us < min_cutoff_us) {
    verdict_.ReportSafetyViolation("retention", "version {:#x} lowers cutoff_us from {} to {}",
                                   log_index_, min_cutoff_us, cutoff_us);
  }
  if (record.has_initial_topology()) {
    if (cutoff_us != kNoCutoff) world_.IncrementCounter("retention.recovered_cutoff");
  } else if (retention.revision() == retention_.revision()) {
    CheckAutomaticAdvance(retention);
  }
  if (!record.has_initial_topology() && cutoff_us > ReadCutoff(retention_)) {
    CheckRaisedCutoff(retention);
  }
  if (cutoff_us != ReadCutoff(retention_)) cutoff_time_ = world_.GetElapsedTime();
  retention_ = retention;
}

// Every other check exempts the events below the cutoff, so the cutoff itself must be justified.
void ManifestChecker::CheckRaisedCutoff(const proto::Retention& retention) {
  if (std::ranges::count(scenario_.faults.kinds, FaultKind::kWallClockJump) > 0) return;
  const int64_t max_time_us =
      kSimulatedEpochUs + (world_.GetElapsedTime() + kMaxWallClockError) / 1us;
  if (retention.duration_us() == 0 ||
      retention.cutoff_us() > max_time_us - retention.duration_us()) {
    verdict_.ReportSafetyViolation("retention", "version {:#x} has {{{}}}, but no clock exceeds {}",
                                   log_index_, retention.ShortDebugString(), max_time_us);
  }
}

void ManifestChecker::CheckAutomaticAdvance(const proto::Retention& retention) {
  world_.IncrementCounter("retention.automatic_advance");
  const int64_t elapsed_us = (world_.GetElapsedTime() - cutoff_time_) / 1us;
  const int64_t step_us = retention.cutoff_us() - retention_.cutoff_us();
  if (retention.duration_us() == 0 || retention.duration_us() != retention_.duration_us() ||
      step_us > elapsed_us * kMaxAdvancePercent / 100) {
    verdict_.ReportSafetyViolation("retention", "{{{}}} became {{{}}} within {} us",
                                   retention_.ShortDebugString(), retention.ShortDebugString(),
                                   elapsed_us);
  }
}

void ManifestChecker::ApplyExpiry(ShardModel& shard, int64_t cutoff_us) {
  if (cutoff_us <= shard.cutoff_us || cutoff_us > ReadCutoff(retention_)) {
    return verdict_.ReportSafetyViolation(
        "retention", "version {:#x} moves shard {} from cutoff_us {} to {}; the topology has {}",
        log_index_, shard.id, shard.cutoff_us, cutoff_us, ReadCutoff(retention_));
  }
  shard.cutoff_us = cutoff_us;
  highest_shard_cutoff_us_ = std::max(highest_shard_cutoff_us_, cutoff_us);
  model_.AddExpiry({shard.hash_range, cutoff_us, log_index_, world_.GetElapsedTime()});
  std::erase_if(shard.live_parts, [&](const auto& element) {
    const PartInfo& part = element.second->entry.part;
    if (part.time_range.last >= cutoff_us) return false;
    world_.IncrementCounter("retention.dropped_part");
    if (!shard.hash_range.Contains(part.hash_range))
      world_.IncrementCounter("retention.dropped_shared_part");
    return true;
  });
  if (std::ranges::any_of(shard.replicas, &ReplicaModel::IsSeeding)) {
    world_.IncrementCounter("retention.expiry_during_seeding");
  }
  if (!std::ranges::all_of(shard.ListNodes(), &Server::IsRunning)) {
    world_.IncrementCounter("retention.expiry_with_replica_down");
  }
}

}  // namespace waybill
