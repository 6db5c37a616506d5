#include "replica/transfer/scrubber.h"

#include <algorithm>

#include "common/log.h"
#include "storage/directory_probe.h"

namespace waybill {
namespace {

constexpr int kMaxReadAttempts = 3;

// The id of the verification that a replica starts after it has found damage.
constexpr uint64_t kSweepJobId = 0;
constexpr size_t kMaxVerifications = 8;
constexpr int kMaxReportedFindings = 100;
// A verification is idle for this multiple of its read time, so that it slows down on a busy disk.
constexpr int kIdleTimeFactor = 3;
constexpr Duration kFreshnessTimeout = 5s;
// How long healing may make no progress: with parts in transit, and with only unavailable ones.
constexpr Duration kHealTimeout = 60s;
constexpr Duration kUnavailableTimeout = 3s;
constexpr Duration kQuarantineMoveTimeout = 5s;
// For one listing of the directory, or the reading of one part.
constexpr Duration kDiskTimeout = 60s;

constexpr Duration kMinDirectoryCheckInterval = 5s;
constexpr Duration kDirectoryCheckIntervalPerPart = 3ms;

Duration ComputeReadTime(uint64_t byte_count, uint64_t bytes_per_second) {
  return Duration(int64_t(1e9 * double(byte_count) / double(bytes_per_second)));
}

}  // namespace

Scrubber::Scrubber(NodeContext& context, ShardState& state, PeerGroup& peers)
    : context_(context), state_(state), peers_(peers) {}

void Scrubber::Start() {
  tasks_.Spawn(RunSuspectChecks());
  tasks_.Spawn(RunUnreadableChecks());
  tasks_.Spawn(RunVerificationChecks());
  tasks_.Spawn(RunDirectoryChecks());
  if (context_.options.scrub.bytes_per_second > 0) tasks_.Spawn(RunScrub());
  if (state_.HasFoundCorruption()) StartSweep();
}

void Scrubber::ReportReadError(PartId id, const Status& error) {
  if (!(absl::IsDataLoss(error) || IsFileAccessError(error)) || !state_.FindStoredPart(id)) return;
  peers_.MarkDegraded(GetMessage(error));
  if (unreadable_parts_.contains(id)) return;
  suspect_parts_.insert(id);
  suspect_added_.NotifyAll();
}

// A report may be about a copy that has been replaced since, so it is not proof.
Task<bool> Scrubber::CheckSuspectPart(PartId id) {
  co_return (co_await CheckPart(id, ReadPath::kPageCache)).value_or(false);
}

bool Scrubber::IsUnreadable(PartId id) const {
  const auto part = unreadable_parts_.find(id);
  return part != unreadable_parts_.end() && part->second.is_irreplaceable;
}

Task<> Scrubber::RunSuspectChecks() {
  while (true) {
    while (suspect_parts_.empty()) co_await suspect_added_.Wait();
    const PartId id = *suspect_parts_.rbegin();
    // A bulk transfer bypasses the page cache, which may still have the intact bytes.
    if (!co_await CheckSuspectPart(id)) (co_await CheckPart(id, ReadPath::kDisk)).IgnoreError();
    suspect_parts_.erase(id);
  }
}

Task<> Scrubber::RunUnreadableChecks() {
  while (true) {
    while (unreadable_parts_.empty()) co_await unreadable_parts_changed_.Wait();
    co_await SleepFor(context_.runtime.clock, kStorageRetryDelay);
    for (const auto& [id, part] : std::map(unreadable_parts_)) co_await RecheckUnreadablePart(id);
    state_.SetUnreadablePartCount(
        std::ranges::count_if(unreadable_parts_, [this](const auto& part) {
          return part.second.is_irreplaceable && state_.GetIndex().FindPart(part.first) != nullptr;
        }));
  }
}

Task<> Scrubber::RecheckUnreadablePart(PartId id) {
  UnreadablePart& part = unreadable_parts_.at(id);  // Only this function erases it.
  const auto stored = part.stored.lock();
  const auto is_current = [&] { return stored != nullptr && state_.FindStoredPart(id) == stored; };
  bool has_damaged_inode = false;
  if (is_current()) part.error = co_await ReadPart(stored, part.path);
  if (is_current() && !part.error.ok() && !absl::IsDataLoss(part.error)) {
    peers_.MarkDegraded(GetMessage(part.error));
    if (!IsFileAccessError(part.error) ||
        context_.GetTime() < part.first_failure_time + kUnreadableFileTimeout) {
      co_return;
    }
    const Status inode_status =
        co_await RunOnWorker(context_.runtime.workers, Lane::kBackground,
                             [&file_system = context_.runtime.file_system, path = stored->path] {
                               return path.empty() ? OkStatus() : CheckInode(file_system, path);
                             });
    has_damaged_inode = !inode_status.ok();
    if (has_damaged_inode && context_.store.IsRelocated(id)) {
      part.is_irreplaceable = true;
      co_return;
    }
    // If the whole disk fails, the copy may be intact, and no new one could be stored.
    const Status disk_status = co_await RunOnWorker(
        context_.runtime.workers, Lane::kBackground,
        [&file_system = context_.runtime.file_system, directory = context_.data_directory] {
          return ProbeStagingArea(file_system, directory);
        });
    if (!disk_status.ok()) {
      LogWarning("the disk is unusable", {{"error", disk_status}});
      for (auto& [other_id, other] : unreadable_parts_) {
        other.first_failure_time = context_.GetTime();
        other.is_irreplaceable = true;
      }
      co_return;
    }
  }
  if (is_current() && !part.error.ok()) {
    RecordDamage(id, part.error);
    // Such a file stays. If it becomes readable again, it is quarantined as a stray one.
    if (has_damaged_inode) context_.store.RelocatePart(id);
  }
  unreadable_parts_.erase(id);
  unreadable_parts_changed_.NotifyAll();
}

Task<Status> Scrubber::WaitUntilReadable() {
  Clock& clock = context_.runtime.clock;
  while (const size_t part_count = unreadable_parts_.size()) {
    if (!co_await unreadable_parts_changed_.WaitUntil(
            clock, clock.GetTime() + 2 * kUnreadableFileTimeout,
            [&] { return unreadable_parts_.size() < part_count; })) {
      co_return MakeError(StatusCode::kUnavailable, "{} parts cannot be read: {}",
                          unreadable_parts_.size(), unreadable_parts_.begin()->second.error);
    }
  }
  co_return OkStatus();
}

Task<StatusOr<bool>> Scrubber::CheckPart(PartId id, ReadPath path) {
  const auto stored = state_.FindStoredPart(id);
  for (int attempt = 1; stored != nullptr; ++attempt) {
    const Status status = co_await ReadPart(stored, path);
    if (status.ok()) context_.counters.checked_byte_count += stored->part->GetInfo().byte_count;
    if (status.ok() || state_.FindStoredPart(id) != stored) break;
    if (absl::IsDataLoss(status)) {
      RecordDamage(id, status);
      co_return true;
    }
    if (attempt == kMaxReadAttempts) {
      if (!IsFileAccessError(status)) co_return status;
      if (unreadable_parts_.emplace(id, UnreadablePart{stored, path, context_.GetTime(), status})
              .second) {
        LogWarning("cannot read a part",
                   {{"shard", state_.GetShardId()}, {"part", id}, {"error", status}});
      }
      unreadable_parts_changed_.NotifyAll();
      break;
    }
    co_await SleepFor(context_.runtime.clock, kTickInterval);
  }
  co_return false;
}

Task<Status> Scrubber::ReadPart(std::shared_ptr<const StoredPart> stored, ReadPath path) {
  if (path == ReadPath::kDisk) return context_.store.VerifyPartOnDisk(std::move(stored));
  return RunOnWorker(context_.runtime.workers, Lane::kBackground, [part = stored->part] {
    // The cached descriptor may be that of a damaged file which an intact one has replaced.
    part->CloseFile();
    return part->VerifyChecksums();
  });
}

void Scrubber::RecordDamage(PartId id, const Status& error) {
  const QuarantineCause cause = MakeCause(state_.GetShardId(), error);
  const std::string& detail = cause.detail;
  LogWarning("quarantining a part", {{"shard", cause.shard_id}, {"part", id}, {"detail", detail}});
  context_.store.QuarantinePart(id, cause);
  for (ShardState* state : context_.shard_states) state->DetachPart(id);
  peers_.MarkDegraded(detail);
  ++context_.counters.damaged_part_count;
  bool is_checking = false;
  for (const auto& job : verifications_) {
    proto::VerifyResponse& progress = job->progress;
    if (progress.is_finished()) continue;
    is_checking = true;
    progress.set_damaged_part_count(progress.damaged_part_count() + 1);
    if (progress.damaged_parts_size() == kMaxReportedFindings) continue;
    proto::DamagedPart& part = *progress.add_damaged_parts();
    ToProto(id, part.mutable_id());
    part.set_detail(detail);
  }
  // A running verification has passed some parts before this damage, unless it found it itself.
  if (!is_checking || id != verified_part_id_) StartSweep();
}

// Finds what no read would: a file that was removed or truncated under a cached descriptor.
Task<Status> Scrubber::CheckDirectory() {
  CO_ASSIGN_OR_RETURN(const std::vector<Status> errors, co_await CheckStrayFiles());
  if (errors.empty()) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "{} stray files cannot be used: {}", errors.size(),
                      errors.front());
}

Task<StatusOr<std::vector<Status>>> Scrubber::CheckStrayFiles() {
  CO_ASSIGN_OR_RETURN(const FileDifferences differences, co_await context_.store.CompareFiles());
  for (const PartId id : differences.changed_parts) {
    ReportReadError(id, absl::DataLossError("the file is missing or has changed its size"));
  }
  std::vector<Status> errors;
  for (const StrayFile& file : differences.stray_files) {
    if (!file.access_error.ok()) {
      errors.push_back(file.access_error);
      continue;
    }
    context_.store.QuarantineStrayFile(file, ClassifyStrayFile(file));
    for (const auto& job : verifications_) {
      proto::VerifyResponse& progress = job->progress;
      if (progress.is_finished() || progress.stray_files_size() == kMaxReportedFindings ||
          std::ranges::count(progress.stray_files(), file.name) > 0) {
        continue;
      }
      progress.add_stray_files(file.name);
    }
  }
  co_return errors;
}

QuarantineCause Scrubber::ClassifyStrayFile(const StrayFile& file) const {
  const std::string prefix =
      fmt::format("the file {} appeared while the node was running", file.name);
  if (!file.description.ok()) {
    return {.detail = fmt::format("{}: {}", prefix, file.description.status())};
  }
  const Topology& topology = *context_.topology;
  const HashRange range = file.description->info.hash_range;
  const proto::Shard& shard =
      topology.GetMessage().shards(int(topology.GetShardIndex(range.first)));
  if (file.description->cluster_id == topology.GetClusterId() &&
      FromProto(shard.hash_range()).Contains(range) &&
      std::ranges::count(shard.replicas(), context_.node_id, &proto::ReplicaAssignment::node_id) >
          0) {
    return {shard.id(), QuarantineReason::kUnknown, prefix};
  }
  return {.reason = QuarantineReason::kForeign,
          .detail = fmt::format("{}: it belongs to hashes [{:#x}, {:#x}] of cluster {:016x}",
                                prefix, range.first, range.last, file.description->cluster_id)};
}

Task<proto::VerifyResponse> Scrubber::RunVerification(uint64_t job_id, TimePoint deadline) {
  std::shared_ptr<Verification> job = FindVerification(job_id);
  if (!job) job = StartVerification(job_id);
  co_await job->finished.WaitUntil(context_.runtime.clock, deadline,
                                   [&] { return job->progress.is_finished(); });
  proto::VerifyResponse response = job->progress;
  response.set_checked_part_count(response.part_count() - job->unchecked_parts.size());
  const TimePoint wait_start_time = std::min(
      job->listing_start_time, job->unchecked_parts.empty() ? TimePoint::max() : read_start_time_);
  if (wait_start_time < context_.GetTime() - kDiskTimeout) {
    response.set_is_finished(true);
    response.set_error(fmt::format("the disk has not completed a read for {} s",
                                   (context_.GetTime() - wait_start_time) / 1s));
  }
  for (proto::DamagedPart& part : *response.mutable_damaged_parts()) {
    const PartId id = FromProto(part.id());
    // A part that has left the manifest is healed once what replaced it is here.
    part.set_is_healed(state_.GetIndex().FindPart(id) != nullptr
                           ? !state_.GetIncompleteParts().contains(id)
                           : response.is_finished() && response.missing_part_count() == 0);
  }
  co_return response;
}

std::shared_ptr<Scrubber::Verification> Scrubber::FindVerification(uint64_t job_id) const {
  const auto job = std::ranges::find_if(
      verifications_, [&](const auto& candidate) { return candidate->job_id == job_id; });
  return job == verifications_.end() ? nullptr : *job;
}

std::shared_ptr<Scrubber::Verification> Scrubber::StartVerification(uint64_t job_id) {
  if (verifications_.size() == kMaxVerifications) {
    auto evicted = std::ranges::find_if(
        verifications_, [](const auto& job) { return job->progress.is_finished(); });
    if (evicted == verifications_.end()) evicted = verifications_.begin();
    (*evicted)->unchecked_parts.clear();
    (*evicted)->progress.set_error(
        fmt::format("{} later verifications replaced this one", kMaxVerifications));
    verifications_.erase(evicted);
  }
  auto job = verifications_.emplace_back(std::make_shared<Verification>());
  job->job_id = job_id;
  // The parts that arrive later are verified by their transfer.
  for (const auto& [id, part] : state_.GetIndex().GetParts()) {
    job->unchecked_parts.insert(job->unchecked_parts.end(), id);
  }
  job->progress.set_part_count(job->unchecked_parts.size());
  unchecked_parts_changed_.NotifyAll();
  tasks_.Spawn(CompleteVerification(job));
  return job;
}

void Scrubber::StartSweep() {
  const std::shared_ptr<Verification> sweep = FindVerification(kSweepJobId);
  should_repeat_sweep_ = sweep != nullptr && !sweep->progress.is_finished();
  if (should_repeat_sweep_) return;
  LogInfo("checking every part, because one was damaged", {{"shard", state_.GetShardId()}});
  std::erase(verifications_, sweep);
  StartVerification(kSweepJobId);
}

Task<> Scrubber::CompleteVerification(std::shared_ptr<Verification> job) {
  const Status status = co_await CheckAndHeal(*job);
  proto::VerifyResponse& progress = job->progress;
  if (!status.ok()) progress.mutable_error()->assign(GetMessage(status));
  progress.set_is_finished(true);
  job->finished.NotifyAll();
  LogInfo("finished a verification", {{"shard", state_.GetShardId()},
                                      {"job", fmt::format("{:016x}", job->job_id)},
                                      {"parts", progress.part_count()},
                                      {"damaged_parts", progress.damaged_part_count()},
                                      {"missing_parts", progress.missing_part_count()}});
  if (job->job_id == kSweepJobId && should_repeat_sweep_) StartSweep();
}

Task<Status> Scrubber::CheckAndHeal(Verification& job) {
  Clock& clock = context_.runtime.clock;
  const TimePoint start_time = clock.GetTime();
  job.listing_start_time = start_time;
  Status status = co_await CheckDirectory();
  job.listing_start_time = TimePoint::max();
  while (!job.unchecked_parts.empty()) co_await unchecked_parts_changed_.Wait();
  status.Update(co_await WaitUntilReadable());
  if (!co_await state_.GetChangeSignal().WaitUntil(clock, clock.GetTime() + kFreshnessTimeout, [&] {
        return state_.GetFreshTime() >= start_time;
      })) {
    status.Update(
        absl::UnavailableError("the replica cannot confirm that its manifest is current"));
  }
  status.Update(co_await WaitUntilHealed(state_.GetVersion(), job.progress));
  // A backlog may take any time, as long as it shrinks.
  PartStore& store = context_.store;
  uint64_t entry_count = store.CountAllQuarantinedParts();
  while (!co_await store.WaitForQuarantineMoves(clock.GetTime() + kQuarantineMoveTimeout)) {
    const uint64_t previous_count = std::exchange(entry_count, store.CountAllQuarantinedParts());
    if (entry_count != previous_count) continue;
    status.Update(absl::UnavailableError("a file has not reached the quarantine; see the log"));
    break;
  }
  co_return status;
}

Task<Status> Scrubber::WaitUntilHealed(LogIndex version, proto::VerifyResponse& progress) {
  size_t min_missing_count = std::numeric_limits<size_t>::max();
  for (TimePoint progress_time;; co_await SleepFor(context_.runtime.clock, kTickInterval)) {
    size_t missing_count = 0;
    size_t unavailable_count = 0;
    progress.clear_missing_parts();
    for (const PartId id : state_.GetIncompleteParts()) {
      const LivePart& part = *state_.GetIndex().FindPart(id);
      if (part.entry.insert_versions.first > version) continue;
      if (++missing_count <= kMaxReportedFindings) ToProto(id, progress.add_missing_parts());
      if (part.is_unavailable) ++unavailable_count;
    }
    // Reads fail until their rows have been inserted again.
    for (const auto& [id, entry] : state_.GetManifest().GetPendingParts()) {
      if (++missing_count <= kMaxReportedFindings) ToProto(id, progress.add_missing_parts());
      ++unavailable_count;
    }
    progress.set_missing_part_count(missing_count);
    if (missing_count == 0) co_return OkStatus();
    if (missing_count < min_missing_count) progress_time = context_.GetTime();
    min_missing_count = std::min(min_missing_count, missing_count);
    const Duration timeout =
        unavailable_count == missing_count ? kUnavailableTimeout : kHealTimeout;
    if (context_.GetTime() - progress_time >= timeout) {
      co_return MakeError(StatusCode::kUnavailable,
                          "{} parts are missing, of which no reachable replica can supply {}",
                          missing_count, unavailable_count);
    }
  }
}

// One read serves every verification that had started before it. The newest parts go first, because
// writes need them.
Task<> Scrubber::RunVerificationChecks() {
  const uint64_t bytes_per_second = context_.options.scrub.verify_bytes_per_second;
  for (TimePoint period_end_time = TimePoint::min();;) {
    const std::vector jobs(verifications_.begin(), verifications_.end());
    const auto oldest_job =
        std::ranges::find_if(jobs, [](const auto& job) { return !job->unchecked_parts.empty(); });
    if (oldest_job == jobs.end()) {
      co_await unchecked_parts_changed_.Wait();
      continue;
    }
    const PartId id = *(*oldest_job)->unchecked_parts.rbegin();
    const LivePart* const part = state_.GetIndex().FindPart(id);
    const bool is_stored = part != nullptr && part->stored != nullptr;
    const uint64_t byte_count = is_stored ? part->entry.part.byte_count : 0;
    // Each read starts at a random time within its share of the rate, because all nodes start
    // together, have parts of the same sizes, and may share a disk.
    const Duration period = ComputeReadTime(byte_count, bytes_per_second);
    const TimePoint period_start_time = std::max(period_end_time, context_.GetTime() - period);
    period_end_time = period_start_time + period;
    if (is_stored) {
      co_await SleepUntil(
          context_.runtime.clock,
          period_start_time + period * int64_t(context_.runtime.random() % 100) / 100);
    }
    const TimePoint start_time = context_.GetTime();
    verified_part_id_ = id;
    read_start_time_ = start_time;
    const StatusOr<bool> is_damaged = co_await CheckPart(id, ReadPath::kDisk);
    verified_part_id_ = {};
    read_start_time_ = TimePoint::max();
    for (const auto& job : jobs) {
      if (job->unchecked_parts.erase(id) == 0) continue;
      job->progress.set_checked_byte_count(job->progress.checked_byte_count() + byte_count);
      if (!is_damaged.ok()) {
        job->progress.set_error(fmt::format("cannot check part {}: {}", id, is_damaged.status()));
      }
    }
    unchecked_parts_changed_.NotifyAll();
    if (!is_stored || is_damaged.value_or(false)) continue;
    co_await SleepFor(context_.runtime.clock, kIdleTimeFactor * (context_.GetTime() - start_time));
  }
}

Task<> Scrubber::RunScrub() {
  Clock& clock = context_.runtime.clock;
  const ScrubOptions& options = context_.options.scrub;
  const std::map<PartId, LivePart>& parts = state_.GetIndex().GetParts();
  const auto get_part_interval = [&] {
    return options.min_pass_duration / std::max<int64_t>(1, std::ssize(parts));
  };
  co_await SleepFor(clock, get_part_interval());
  // A node that restarts more often than a pass takes must not always check the same parts.
  PartId next_id;
  if (!parts.empty()) {
    next_id = std::next(parts.begin(), int64_t(context_.runtime.random() % parts.size()))->first;
  }
  // A pass descends, so that new parts, which have greater ids, cannot prolong it.
  while (true) {
    auto part = parts.lower_bound(next_id);
    if (part == parts.begin()) part = parts.end();
    uint64_t byte_count = 0;
    if (!parts.empty()) {
      next_id = (--part)->first;
      byte_count = part->second.entry.part.byte_count;
      const StatusOr<bool> is_damaged = co_await CheckPart(next_id, ReadPath::kDisk);
      if (!is_damaged.ok())
        LogWarning(
            "cannot scrub a part",
            {{"shard", state_.GetShardId()}, {"part", next_id}, {"error", is_damaged.status()}});
    }
    co_await SleepFor(clock, std::max(get_part_interval(),
                                      ComputeReadTime(byte_count, options.bytes_per_second)));
  }
}

Task<> Scrubber::RunDirectoryChecks() {
  while (true) {
    const int64_t part_count = std::ssize(state_.GetIndex().GetParts());
    co_await SleepFor(
        context_.runtime.clock,
        std::max(kMinDirectoryCheckInterval, kDirectoryCheckIntervalPerPart * part_count));
    if (const Status status = co_await CheckDirectory(); !status.ok()) {
      LogWarning("cannot check the part files",
                 {{"shard", state_.GetShardId()}, {"error", status}});
    }
    // The sync fails if the journal was removed or replaced, which no edit reveals on an idle
    // shard.
    if (state_.IsRetired()) continue;
    co_await state_.GetJournal()->Sync(context_.GetTime() + kMinDirectoryCheckInterval);
    if (!state_.IsRetired() && state_.GetJournal()->NeedsRewrite()) state_.RewriteJournal();
  }
}

}  // namespace waybill
