#include "storage/part_store.h"

#include <algorithm>

#include "common/log.h"
#include "storage/layout.h"
#include "storage/part_files.h"
#include "storage/part_store_state.h"
#include "storage/store_recovery.h"

namespace waybill {
namespace {

constexpr size_t kMaxSpillBatchSize = 64;
constexpr int kSpillChecksPerDelay = 10;
constexpr Duration kMinSpillInterval = 10ms;
// By this age a busy shard has merged the part, which then needs no file.
constexpr Duration kEarlySpillDelay = 1500ms;

Status MakeNotStoredError(PartId id) {
  return MakeError(StatusCode::kNotFound, "part {} is not stored on this node", id);
}

}  // namespace

Task<StatusOr<std::unique_ptr<PartStore>>> PartStore::Open(
    Runtime& runtime, std::string data_directory, ClusterId cluster_id, FormatVersions formats,
    PartStoreOptions options, std::function<void(Status)> on_fatal_error,
    SharedPathGuard directory_guard) {
  // A transient I/O error must not cost the records of a segment.
  for (TimePoint deadline = TimePoint::max();;) {
    auto recover_store = [&file_system = runtime.file_system, data_directory, cluster_id, formats,
                          wall_time_us = runtime.clock.GetWallTimeUs(),
                          replaces_files = runtime.clock.GetTime() >= deadline,
                          directory_guard]() -> StatusOr<RecoveredStore> {
      RETURN_IF_ERROR(directory_guard->CheckPaths());
      return RecoverStore(file_system, data_directory, cluster_id, formats, wall_time_us,
                          replaces_files);
    };
    StatusOr<RecoveredStore> recovered = co_await RunStartUpJob(runtime, std::move(recover_store));
    if (recovered.ok()) {
      co_return std::unique_ptr<PartStore>(
          new PartStore(runtime, data_directory, cluster_id, formats, options,
                        std::move(on_fatal_error), *std::move(recovered)));
    }
    if (!absl::IsUnavailable(recovered.status())) co_return recovered.status();
    LogWarning("reading the data directory failed and will be retried",
               {{"error", recovered.status()}});
    deadline = std::min(deadline, runtime.clock.GetTime() + kUnreadableFileTimeout);
    co_await SleepFor(runtime.clock, kStorageRetryDelay);
  }
}

PartStore::PartStore(Runtime& runtime, const std::string& data_directory, ClusterId cluster_id,
                     FormatVersions formats, PartStoreOptions options,
                     std::function<void(Status)> on_fatal_error, RecoveredStore recovered)
    : runtime_(runtime),
      cluster_id_(cluster_id),
      options_(options),
      jobs_(runtime.workers, recovered.guard, std::move(on_fatal_error)),
      recovered_partial_files_(std::move(recovered.partial_files)),
      disk_space_(runtime, data_directory, file_bytes_) {
  segments_ = std::make_unique<SegmentLog>(
      runtime, jobs_, JoinPath(data_directory, kSegmentsDirectoryName), cluster_id, formats.segment,
      options.segment_bytes, options.spill_delay);
  files_ = std::make_unique<PartFiles>(runtime, jobs_, data_directory, cluster_id, formats,
                                       options.cache, recovered.quarantine_entries);

  for (const PartId id : recovered.relocated_ids) files_->RelocatePart(id);
  for (const auto& [id, size] : recovered.file_sizes) {
    Entry& entry = CreateEntry(id);
    entry.may_have_file = true;
    entry.has_unknown_size = size == kUnknownFileSize;
    entry.file_size = entry.has_unknown_size ? 0 : size;
    file_bytes_ += entry.file_size;
    entry.state->is_durable = true;
    entry.state->path = files_->GetPath(id);
  }
  for (QuarantineRequest& request : recovered.rejected_files) {
    files_->ScheduleQuarantine(std::move(request));
  }
  for (RecoveredSegment& segment : recovered.segments) AdoptSegment(std::move(segment));
}

PartStore::~PartStore() = default;

void PartStore::SetFormats(FormatVersions formats) {
  segments_->SetFormat(formats.segment);
  files_->SetFormat(formats.metadata);
}

PartCacheUsage PartStore::GetCacheUsage() const { return files_->GetCacheUsage(); }

void PartStore::AdoptSegment(RecoveredSegment segment) {
  const auto pin =
      segments_->AddRecoveredSegment(segment.generation, std::move(segment.handle), segment.size,
                                     segment.is_reusable, std::move(segment.part_ids));
  for (const auto& [part, offset] : segment.parts) {
    Entry& entry = CreateEntry(part->GetInfo().id);
    AttachMemoryCopy(entry, part);
    entry.memory_copy->segment_record = {pin, offset};
    entry.state->is_durable = true;
  }
  for (QuarantineRequest& request : segment.rejected_records) {
    request.retained_source = pin;
    files_->ScheduleQuarantine(std::move(request));
  }
  for (QuarantineRequest& request : segment.ambiguous_records) {
    request.retained_source = pin;
    ambiguous_records_.push_back(std::move(request));
  }
}

void PartStore::QuarantineAmbiguousRecords(const std::function<bool(PartId)>& is_needed) {
  for (QuarantineRequest& request : std::exchange(ambiguous_records_, {})) {
    if (is_needed(request.part_id)) files_->ScheduleQuarantine(std::move(request));
  }
}

void PartStore::StartMaintenance() {
  if (std::exchange(is_maintenance_started_, true)) return;
  ambiguous_records_.clear();
  segments_->StartMaintenance();
  files_->StartMaintenance();
  disk_space_.StartPolling();
  tasks_.Spawn(RunSpillLoop());
  tasks_.Spawn(RunPathChecks());
}

std::vector<PartId> PartStore::ListParts() const {
  std::vector<PartId> ids;
  ids.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) {
    if (entry.is_readable) ids.push_back(id);
  }
  return ids;
}

bool PartStore::HasPart(PartId id) const { return FindReadableEntry(id) != nullptr; }

StatusOr<std::shared_ptr<const StoredPart>> PartStore::FindPart(const PartInfo& expected) {
  const Entry* entry = FindReadableEntry(expected.id);
  if (entry == nullptr) return MakeNotStoredError(expected.id);
  RETURN_IF_ERROR(BindPartInfo(*entry, expected));
  return entry->state;
}

Task<StatusOr<PartDescription>> PartStore::DescribePart(PartId id) {
  const Entry* entry = FindReadableEntry(id);
  if (entry == nullptr) co_return MakeNotStoredError(id);
  if (entry->memory_copy) co_return PartDescription{cluster_id_, entry->state->part->GetInfo()};
  co_return co_await RunOnWorker(runtime_.workers, Lane::kSync,
                                 [&file_system = runtime_.file_system, path = entry->state->path] {
                                   return Part::DescribeFile(file_system, path);
                                 });
}

StatusOr<std::shared_ptr<const StoredPart>> PartStore::AddPart(std::shared_ptr<const Part> part) {
  const PartInfo& info = part->GetInfo();
  const size_t size = part->GetMemoryBytes().size();
  WAYBILL_CHECK(size > 0);
  RETURN_IF_ERROR(jobs_.GetFatalError());
  if (part->GetClusterId() != cluster_id_) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "part {} belongs to cluster {:016x}, not {:016x}", info.id,
                     part->GetClusterId(), cluster_id_);
  }
  StartMaintenance();
  if (HasPart(info.id)) return FindPart(info);
  RETURN_IF_ERROR(CheckMemoryLimit());

  if (const auto found = entries_.find(info.id); found != entries_.end()) {
    // A running publication will make the part durable; until then it is read from memory.
    RETURN_IF_ERROR(BindPartInfo(found->second, info));
    AttachMemoryCopy(found->second, std::move(part));
    return found->second.state;
  }
  Entry& entry = CreateEntry(info.id);
  AttachMemoryCopy(entry, std::move(part));
  if (size <= options_.max_segment_part_bytes) {
    tasks_.Spawn(WriteToSegment(entry.state, entry.memory_copy));
  } else {
    ClaimFile(entry);
    tasks_.Spawn(WriteToFile(entry.state, entry.memory_copy));
  }
  return entry.state;
}

Status PartStore::CheckMemoryLimit() const {
  if (memory_bytes_ <= options_.max_memory_bytes) return OkStatus();
  return MakeError(StatusCode::kResourceExhausted,
                   "memory-backed parts total {} bytes, above max_memory_bytes={}", memory_bytes_,
                   options_.max_memory_bytes);
}

Task<Status> PartStore::WaitUntilDurable(std::shared_ptr<const StoredPart> part,
                                         TimePoint deadline) {
  const auto& state = static_cast<const PartState&>(*part);
  if (!co_await state.changed.WaitUntil(runtime_.clock, deadline,
                                        [&] { return state.is_durable || state.is_removed; })) {
    co_return MakeError(StatusCode::kDeadlineExceeded, "part {} is not synced yet", state.id);
  }
  if (state.is_durable) co_return OkStatus();
  co_return state.write_error.ok() ? MakeNotStoredError(state.id) : state.write_error;
}

StagingArea PartStore::GetStagingArea() const { return files_->GetStagingArea(); }

Task<Status> PartStore::PublishParts(std::vector<PartInfo> parts) {
  StartMaintenance();
  const Future<Status> result;
  tasks_.Spawn(RunPublication(std::move(parts), result));
  return result.TakeValue();
}

void PartStore::DeletePart(PartId id) {
  StartMaintenance();
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  segments_->MarkPartDeleted(id);
  EraseEntry(found->second);
}

void PartStore::QuarantinePart(PartId id, QuarantineCause cause) {
  StartMaintenance();
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  QuarantineRequest request{.part_id = id, .cause = std::move(cause)};
  if (entry.memory_copy) {
    request.bytes = std::make_shared<const std::string>(entry.memory_copy->part->GetMemoryBytes());
    request.retained_source = entry.memory_copy;
  } else {
    request.directory = files_->GetDirectory();
    request.file_name = files_->GetFileName(id);
    entry.may_have_file = false;
  }
  files_->ScheduleQuarantine(std::move(request));
  EraseEntry(entry);
}

std::vector<PartId> PartStore::ListResidualParts() const {
  std::vector<PartId> ids;
  std::ranges::set_union(segments_->ListDeletedParts(), files_->ListScheduledRemovals(),
                         std::back_inserter(ids));
  // A restart deletes these parts, so none may be on its way to the quarantine.
  std::erase_if(ids,
                [this](PartId id) { return HasPart(id) || files_->HasPendingQuarantineMove(id); });
  return ids;
}

uint64_t PartStore::CountQuarantinedParts(ShardId shard_id) const {
  return files_->CountQuarantineEntries(shard_id);
}

uint64_t PartStore::CountAllQuarantinedParts() const { return files_->CountAllQuarantineEntries(); }

Task<StatusOr<std::vector<QuarantineEntry>>> PartStore::ListQuarantineEntries(std::string after_id,
                                                                              size_t max_count) {
  return files_->ListQuarantineEntries(std::move(after_id), max_count);
}

Task<StatusOr<QuarantineEntry>> PartStore::FindQuarantineEntry(std::string entry_id) {
  return files_->FindQuarantineEntry(std::move(entry_id));
}

size_t PartStore::GetPendingQuarantineMoveCount() const {
  return files_->GetPendingQuarantineMoveCount();
}

Task<bool> PartStore::WaitForQuarantineMoves(TimePoint deadline) {
  return files_->WaitForQuarantineMoves(deadline);
}

const PartStore::Entry* PartStore::FindReadableEntry(PartId id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.is_readable ? &found->second : nullptr;
}

PartStore::Entry* PartStore::FindCurrentEntry(const PartState& state) {
  return state.is_removed ? nullptr : &entries_.at(state.id);
}

PartStore::Entry& PartStore::CreateEntry(PartId id) {
  Entry& entry = entries_[id];
  entry.state = std::make_shared<PartState>();
  entry.state->id = id;
  return entry;
}

void PartStore::EraseEntry(Entry& entry) {
  const PartId id = entry.state->id;
  if (entry.memory_copy) spill_queue_.erase({entry.memory_copy->add_time, id});
  if (entry.may_have_file) {
    entry.replaced_parts.emplace_back(entry.state->part);
    files_->ScheduleRemoval(id, std::move(entry.replaced_parts));
  }
  file_bytes_ -= entry.file_size;
  entry.state->is_removed = true;
  entry.state->changed.NotifyAll();
  entries_.erase(id);
}

void PartStore::AttachMemoryCopy(Entry& entry, std::shared_ptr<const Part> part) {
  entry.memory_copy = std::make_shared<MemoryCopy>(memory_bytes_, part, runtime_.clock.GetTime());
  entry.state->part = std::move(part);
  entry.is_readable = true;
  spill_queue_.emplace(entry.memory_copy->add_time, entry.state->id);
  spill_queue_changed_.NotifyAll();
}

void PartStore::ClaimFile(Entry& entry) {
  if (std::exchange(entry.may_have_file, true)) return;
  entry.replaced_parts = files_->CancelRemoval(entry.state->id);
  std::erase_if(entry.replaced_parts, [](const auto& part) { return part.expired(); });
}

void PartStore::SwitchToFile(Entry& entry) {
  PartState& state = *entry.state;
  if (entry.memory_copy) {
    spill_queue_.erase({entry.memory_copy->add_time, state.id});
    entry.replaced_parts.emplace_back(state.part);
    state.part = files_->OpenPart(state.part->GetInfo());
    entry.memory_copy.reset();
  }
  state.path = files_->GetPath(state.id);
  entry.file_size = state.part->GetInfo().byte_count;
  entry.file_number = ++last_file_number_;
  file_bytes_ += entry.file_size;
  entry.is_readable = true;
}

Status PartStore::BindPartInfo(const Entry& entry, const PartInfo& expected) {
  std::shared_ptr<const Part>& part = entry.state->part;
  if (!part) {
    if (!entry.has_unknown_size && entry.file_size != expected.byte_count) {
      return MakeError(StatusCode::kDataLoss, "{} has {} bytes, expected {}", entry.state->path,
                       entry.file_size, expected.byte_count);
    }
    part = files_->OpenPart(expected);
  }
  const PartInfo& stored = part->GetInfo();
  if (stored == expected) return OkStatus();
  return MakeError(StatusCode::kDataLoss,
                   "stored part {} ({} bytes, checksum {:016x}) differs from the expected part ({} "
                   "bytes, checksum {:016x})",
                   stored.id, stored.byte_count, stored.checksum, expected.byte_count,
                   expected.checksum);
}

Task<> PartStore::WriteToSegment(std::shared_ptr<PartState> state,
                                 std::shared_ptr<MemoryCopy> copy) {
  const auto record = co_await segments_->AppendPart(copy->part);
  if (record.ok()) copy->segment_record = *record;
  const Duration latency = runtime_.clock.GetTime() - copy->add_time;
  sync_latencies_.Record(latency);
  if (sync_observer_) sync_observer_(latency);
  CompleteWrite(*state, record.status());
}

Task<> PartStore::WriteToFile(std::shared_ptr<PartState> state, std::shared_ptr<MemoryCopy> copy) {
  const Status status = co_await files_->WriteFiles(Lane::kSync, {copy->part});
  if (Entry* entry = CompleteWrite(*state, status)) SwitchToFile(*entry);
}

Task<> PartStore::RunPublication(std::vector<PartInfo> parts, Future<Status> result) {
  std::vector<PartId> moved_ids;
  std::vector<PartId> discarded_ids;
  std::vector<std::shared_ptr<PartState>> new_states;
  std::vector<std::shared_ptr<PartState>> existing_states;
  Status status;
  for (const PartInfo& info : parts) {
    if (const auto found = entries_.find(info.id); found != entries_.end()) {
      status.Update(BindPartInfo(found->second, info));
      discarded_ids.push_back(info.id);
      existing_states.push_back(found->second.state);
      continue;
    }
    // The entry exists from now on, so that later calls for the id are ordered after this one.
    Entry& entry = CreateEntry(info.id);
    entry.is_readable = false;
    entry.state->part = files_->OpenPart(info);
    ClaimFile(entry);
    moved_ids.push_back(info.id);
    new_states.push_back(entry.state);
  }

  const Status move_status =
      co_await files_->PublishFiles(std::move(moved_ids), std::move(discarded_ids));
  for (const auto& state : new_states) {
    if (Entry* entry = CompleteWrite(*state, move_status)) SwitchToFile(*entry);
  }
  status.Update(move_status);
  status.Update(jobs_.GetFatalError());
  for (const auto& state : existing_states) status.Update(co_await WaitUntilDurable(state));
  result.SetValue(std::move(status));
}

PartStore::Entry* PartStore::CompleteWrite(PartState& state, Status status) {
  Entry* entry = FindCurrentEntry(state);
  if (entry == nullptr) return nullptr;
  status.Update(jobs_.GetFatalError());
  if (!status.ok()) {
    state.write_error = AddContext(status, fmt::format("cannot write part {}", state.id));
    EraseEntry(*entry);
    return nullptr;
  }
  state.is_durable = true;
  state.changed.NotifyAll();
  return entry;
}

Task<> PartStore::RunSpillLoop() {
  const Duration interval =
      std::max(options_.spill_delay / kSpillChecksPerDelay, kMinSpillInterval);
  while (true) {
    while (spill_queue_.empty()) co_await spill_queue_changed_.Wait();
    co_await SleepFor(runtime_.clock, interval);
    for (auto states = SelectSpillBatch(); !states.empty(); states = SelectSpillBatch()) {
      const Status status = co_await SpillParts(std::move(states));
      if (status.ok()) continue;
      LogWarning("moving segment parts to files failed and will be retried", {{"error", status}});
      co_await SleepFor(runtime_.clock, kStorageRetryDelay);
    }
  }
}

std::vector<std::shared_ptr<PartStore::PartState>> PartStore::SelectSpillBatch() const {
  // A restart loads every record of the pinned segments, so their size is limited like memory.
  const bool is_under_pressure = segments_->GetPinnedBytes() > options_.max_memory_bytes / 2;
  const TimePoint now = runtime_.clock.GetTime();
  std::vector<std::shared_ptr<PartState>> states;
  for (const auto& [add_time, id] : spill_queue_) {
    const bool is_early = add_time <= early_spill_time_ && now - add_time >= kEarlySpillDelay;
    if (!is_under_pressure && !is_early && now - add_time < options_.spill_delay) break;
    const auto& state = entries_.at(id).state;
    if (state->is_durable && !files_->HasOperation(id)) states.push_back(state);
    if (states.size() == kMaxSpillBatchSize) break;
  }
  return states;
}

Task<Status> PartStore::SpillParts(std::vector<std::shared_ptr<PartState>> states) {
  std::vector<std::shared_ptr<const Part>> parts;
  for (const auto& state : states) {
    ClaimFile(*FindCurrentEntry(*state));
    parts.push_back(state->part);
  }
  CO_RETURN_IF_ERROR(co_await files_->WriteFiles(Lane::kBackground, std::move(parts)));
  CO_RETURN_IF_ERROR(jobs_.GetFatalError());
  for (const auto& state : states) {
    if (Entry* entry = FindCurrentEntry(*state)) SwitchToFile(*entry);
  }
  co_return OkStatus();
}

}  // namespace waybill
