#include "storage/segment_log.h"

#include <algorithm>
#include <iterator>

#include "common/log.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// An insert merge frees several segments at once. They are all kept, so that the steady state
// neither creates nor removes a file.
constexpr size_t kMaxSpareCount = 16;
constexpr size_t kIdleSpareCount = 2;
// A spare is zero-filled at twice the rate of the appends, and by at least a chunk in this time.
// At full speed, nodes that start together would saturate a disk that they share.
constexpr Duration kMaxZeroFillPause = 50ms;
// Larger batches are encoded on a worker.
constexpr uint64_t kMaxInlineBatchBytes = 256 * kKiB;

uint64_t GetRecordSize(const Part& part) {
  return GetSegmentRecordSize(part.GetMemoryBytes().size());
}

Status CompareRecord(FileSystem& file_system, const std::string& path, uint64_t generation,
                     uint64_t offset, const Part& part) {
  const auto file = file_system.OpenFile(path, OpenMode::kReadDirect);
  if (absl::IsNotFound(file.status())) return MakeCorruptionError("segment {} is missing", path);
  RETURN_IF_ERROR(file.status());
  std::string bytes(kSegmentRecordHeaderBytes + part.GetMemoryBytes().size(), '\0');
  RETURN_IF_ERROR((*file)->ReadAt(offset, bytes, ReadMode::kBlocking));
  ASSIGN_OR_RETURN(const auto record, ParseSegmentRecord(bytes, offset, generation));
  if (record && record->is_intact && record->payload == part.GetMemoryBytes()) return OkStatus();
  return MakeCorruptionError("the record at offset {} of {} is corrupt", offset, path);
}

// Returns the part id of each record that it has erased.
StatusOr<std::vector<PartId>> EraseHeaders(FileSystem& file_system, const std::string& path,
                                           uint64_t generation, const std::set<PartId>& ids,
                                           const std::set<uint64_t>& kept_offsets) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kUpdateDirect));
  ASSIGN_OR_RETURN(const std::string bytes, ReadFileContents(*file));
  ASSIGN_OR_RETURN(auto records, ScanSegment(bytes, generation));
  std::ranges::copy(FindDamagedHeaders(bytes, generation, records), std::back_inserter(records));
  std::vector<PartId> erased_ids;
  for (const SegmentRecord& record : records) {
    if (!ids.contains(record.part_id) || kept_offsets.contains(record.offset)) continue;
    RETURN_IF_ERROR(file->WriteAt(record.offset, std::string(kDiskBlockSize, '\0')));
    erased_ids.push_back(record.part_id);
  }
  RETURN_IF_ERROR(MarkSyncResult(file->SyncData()));
  return erased_ids;
}

}  // namespace

class SegmentLog::Pin {
 public:
  Pin(Signal& released, uint64_t generation) : released_(released), generation_(generation) {}
  Pin(const Pin&) = delete;
  Pin& operator=(const Pin&) = delete;
  ~Pin() { released_.NotifyAll(); }

  uint64_t GetGeneration() const { return generation_; }

 private:
  Signal& released_;
  const uint64_t generation_;
};

SegmentLog::SegmentLog(Runtime& runtime, JobRunner jobs, std::string directory,
                       ClusterId cluster_id, uint16_t format_version, uint64_t segment_bytes,
                       Duration spare_lifetime)
    : runtime_(runtime),
      jobs_(std::move(jobs)),
      directory_(std::move(directory)),
      cluster_id_(cluster_id),
      format_version_(format_version),
      segment_bytes_(RoundUpToBlock(segment_bytes)),
      spare_lifetime_(spare_lifetime) {
  tasks_.Spawn(RunAppendLoop());
}

std::shared_ptr<SegmentLog::Pin> SegmentLog::AddRecoveredSegment(uint64_t generation,
                                                                 std::shared_ptr<File> handle,
                                                                 uint64_t size, bool is_reusable,
                                                                 std::vector<PartId> part_ids) {
  Segment& segment = sealed_.emplace_back(MakeSegment(generation, std::move(handle)));
  for (const PartId id : part_ids) ++records_[id].record_count;
  segment.is_preallocated = is_reusable && size == segment_bytes_;
  segment.end_offset = size;
  segment.part_ids = std::move(part_ids);
  return CreatePin(segment);
}

void SegmentLog::StartMaintenance() { tasks_.Spawn(RunMaintenanceLoop()); }

Task<StatusOr<SegmentLog::PinnedRecord>> SegmentLog::AppendPart(std::shared_ptr<const Part> part) {
  PartRecords& records = records_[part->GetInfo().id];
  ++records.record_count;
  records.is_deleted = false;
  queue_.push_back({.part = std::move(part)});
  queue_changed_.NotifyAll();
  return queue_.back().result.TakeValue();
}

Task<Status> SegmentLog::VerifyRecord(PinnedRecord record, std::shared_ptr<const Part> part) {
  const uint64_t generation = record.pin->GetGeneration();
  const Status status =
      co_await RunOnWorker(runtime_.workers, Lane::kBackground,
                           [&file_system = runtime_.file_system, generation, offset = record.offset,
                            path = JoinPath(directory_, FormatSegmentFileName(generation)), part] {
                             return CompareRecord(file_system, path, generation, offset, *part);
                           });
  if (!absl::IsDataLoss(status) && !IsFileAccessError(status)) co_return status;
  for (Segment& segment : sealed_) {
    if (segment.pin.lock() == record.pin) segment.is_preallocated = false;
  }
  if (record.pin == active_pin_) {
    active_->is_preallocated = false;
    RequestSeal();
  }
  co_return status;
}

Status SegmentLog::CheckPaths() const {
  const auto check_path = [](const Segment& segment) {
    return segment.pin.expired() || segment.part_ids.empty() ? OkStatus()
                                                             : segment.file->CheckPath();
  };
  for (const Segment& segment : sealed_) RETURN_IF_ERROR(check_path(segment));
  return active_ ? check_path(*active_) : OkStatus();
}

void SegmentLog::RequestSeal() {
  is_seal_requested_ = true;
  queue_changed_.NotifyAll();
}

void SegmentLog::DiscardUsedFiles() {
  for (Segment& spare : std::exchange(spares_, {})) {
    if (spare.is_recycled) {
      sealed_.push_back(std::move(spare));
    } else {
      spares_.push_back(std::move(spare));
    }
  }
  const auto discard = [](Segment& segment) {
    segment.is_preallocated = false;
    segment.is_discarded = true;
  };
  std::ranges::for_each(sealed_, discard);
  if (active_) discard(*active_);
  RequestSeal();
  maintenance_needed_.NotifyAll();
}

size_t SegmentLog::CountDiscardedFiles() const {
  return std::ranges::count_if(sealed_, &Segment::is_discarded) +
         size_t{active_ && active_->is_discarded};
}

Task<Status> SegmentLog::EraseRecords(std::set<PartId> ids,
                                      std::vector<PinnedRecord> kept_records) {
  const auto has_record = [&](const Segment& segment) {
    return std::ranges::any_of(segment.part_ids, [&](PartId id) { return ids.contains(id); });
  };
  const auto is_busy = [&](const Segment& segment) {
    return segment.pin.expired() && has_record(segment);
  };
  if ((active_ && has_record(*active_)) || std::ranges::any_of(sealed_, is_busy)) {
    RequestSeal();
    co_return absl::UnavailableError("a segment with one of the records is busy");
  }
  // A pinned segment stays in sealed_.
  std::vector<std::pair<Segment*, std::shared_ptr<Pin>>> segments;
  for (Segment& segment : sealed_) {
    if (has_record(segment)) segments.emplace_back(&segment, segment.pin.lock());
  }
  for (const auto& [segment, pin] : segments) {
    std::set<uint64_t> kept_offsets;
    for (const PinnedRecord& record : kept_records) {
      if (record.pin == pin) kept_offsets.insert(record.offset);
    }
    const uint64_t generation = pin->GetGeneration();
    auto erase_headers = [&file_system = runtime_.file_system, generation, ids, kept_offsets,
                          path = JoinPath(directory_, FormatSegmentFileName(generation))] {
      return EraseHeaders(file_system, path, generation, ids, kept_offsets);
    };
    CO_ASSIGN_OR_RETURN(const std::vector<PartId> erased_ids,
                        co_await jobs_.RunJob(Lane::kSync, std::move(erase_headers)));
    for (const PartId id : erased_ids) {
      const auto found = std::ranges::find(segment->part_ids, id);
      if (found == segment->part_ids.end()) continue;
      segment->part_ids.erase(found);
      ForgetRecord(id);
    }
  }
  co_return OkStatus();
}

void SegmentLog::MarkPartDeleted(PartId id) {
  if (const auto found = records_.find(id); found != records_.end()) {
    found->second.is_deleted = true;
  }
}

std::vector<PartId> SegmentLog::ListDeletedParts() const {
  std::vector<PartId> ids;
  for (const auto& [id, records] : records_) {
    if (records.is_deleted) ids.push_back(id);
  }
  return ids;
}

uint64_t SegmentLog::GetPinnedBytes() const {
  uint64_t byte_count = 0;
  for (const Segment& segment : sealed_) {
    if (!segment.pin.expired()) byte_count += segment.end_offset;
  }
  return byte_count;
}

SegmentLog::Segment SegmentLog::MakeSegment(uint64_t generation,
                                            std::shared_ptr<File> handle) const {
  const SegmentIdentity identity{cluster_id_, format_version_, generation};
  return {.file = std::make_shared<SegmentFile>(runtime_.file_system, directory_, identity,
                                                std::move(handle))};
}

std::shared_ptr<SegmentLog::Pin> SegmentLog::CreatePin(Segment& segment) {
  auto pin = std::make_shared<Pin>(maintenance_needed_, segment.file->GetGeneration());
  segment.pin = pin;
  return pin;
}

void SegmentLog::ForgetRecord(PartId id) {
  const auto found = records_.find(id);
  if (--found->second.record_count == 0) records_.erase(found);
}

Task<> SegmentLog::RunAppendLoop() {
  while (true) {
    while (queue_.empty() && !is_seal_requested_) co_await queue_changed_.Wait();
    if (std::exchange(is_seal_requested_, false) && active_) SealActiveSegment();
    if (queue_.empty()) continue;
    SelectActiveSegment();
    co_await WriteBatch();
  }
}

void SegmentLog::SelectActiveSegment() {
  if (active_) {
    uint64_t end_offset = active_->end_offset;
    for (const QueuedPart& queued : queue_) end_offset += GetRecordSize(*queued.part);
    const bool is_full = end_offset > segment_bytes_ && !active_->part_ids.empty();
    // Extending a file makes each sync commit metadata, so a spare replaces such a file at once.
    const bool prefers_spare = !active_->is_preallocated && !spares_.empty();
    if (!is_full && !prefers_spare) return;
    SealActiveSegment();
  }
  if (spares_.empty()) {
    active_ = MakeSegment(runtime_.random());
  } else {
    active_ = std::move(spares_.back());
    spares_.pop_back();
    maintenance_needed_.NotifyAll();
  }
  active_pin_ = CreatePin(*active_);
}

void SegmentLog::SealActiveSegment() {
  sealed_.push_back(*std::exchange(active_, std::nullopt));
  active_pin_.reset();
}

Task<Status> SegmentLog::WriteRecords(std::vector<std::shared_ptr<const Part>> parts,
                                      uint64_t end_offset) {
  CO_RETURN_IF_ERROR(jobs_.GetFatalError());
  const uint64_t offset = active_->end_offset;
  const bool is_small_overwrite = active_->is_preallocated && end_offset <= segment_bytes_ &&
                                  end_offset - offset <= kMaxInlineBatchBytes;
  auto result = DurableWriteResult::kNotWritten;
  if (is_small_overwrite) {
    result = co_await active_->file->TryWriteRecords(runtime_.workers, offset, parts);
  }
  if (result == DurableWriteResult::kDurable) {
    // A record in a file that a restart would not find must not count as a copy.
    const Status status = active_->file->CheckPath();
    jobs_.ReportIfFatal(status);
    co_return status;
  }
  auto write = [file = active_->file, offset, parts = std::move(parts), result]() -> Status {
    RETURN_IF_ERROR(file->WriteRecords(offset, parts));
    if (result != DurableWriteResult::kDiskError) return OkStatus();
    // The blocks are writable, so the error may have been a failed flush of the disk's cache.
    return MarkSyncResult(MakeError(
        StatusCode::kInternal, "the disk failed a synchronous write at offset {} of segment {}",
        offset, FormatSegmentFileName(file->GetGeneration())));
  };
  co_return co_await jobs_.RunJob(Lane::kSync, std::move(write));
}

Task<> SegmentLog::WriteBatch() {
  std::vector<std::shared_ptr<const Part>> parts;
  uint64_t end_offset = active_->end_offset;
  for (const QueuedPart& queued : queue_) {
    if (!parts.empty() && end_offset + GetRecordSize(*queued.part) > segment_bytes_) break;
    end_offset += GetRecordSize(*queued.part);
    parts.push_back(queued.part);
  }
  const size_t part_count = parts.size();
  if (spares_.empty()) bytes_since_zero_fill_ += end_offset - active_->end_offset;
  const Status status = co_await WriteRecords(std::move(parts), end_offset);

  if (GetZeroFillTime() == TimePoint::min()) maintenance_needed_.NotifyAll();
  for (size_t index = 0; index < part_count; ++index, queue_.pop_front()) {
    const QueuedPart& queued = queue_.front();
    if (status.ok()) {
      active_->part_ids.push_back(queued.part->GetInfo().id);
      queued.result.SetValue(PinnedRecord{active_pin_, active_->end_offset});
      active_->end_offset += GetRecordSize(*queued.part);
    } else {
      ForgetRecord(queued.part->GetInfo().id);
      queued.result.SetValue(status);
    }
  }
  if (!status.ok() && (active_->is_preallocated || !active_->part_ids.empty())) {
    // The blocks may be bad, so the file is neither written again nor recycled. A new file that has
    // no records is retried instead, or a failing disk would collect one file per attempt.
    LogWarning("closing a segment after a failed write", {{"error", status}});
    active_->is_preallocated = false;
    SealActiveSegment();
  }
}

Task<> SegmentLog::RunMaintenanceLoop() {
  Clock& clock = runtime_.clock;
  while (true) {
    co_await WaitForMaintenance();
    if (GetSpareExpiryTime() <= clock.GetTime()) {
      sealed_.push_back({.file = std::move(spares_.front().file)});
      spares_.pop_front();
    }
    Status status;
    // A recovery takes an empty directory for a loss, so the next file precedes the last removal.
    if (spares_.empty() && !incomplete_spare_ && !sealed_.empty() &&
        std::ranges::none_of(sealed_, &Segment::is_preallocated)) {
      status = co_await ZeroFillChunk();
    }
    status.Update(co_await ReclaimSegments());
    if (GetZeroFillTime() <= clock.GetTime()) status.Update(co_await ZeroFillChunk());
    if (status.ok()) continue;
    LogWarning("segment maintenance failed and will be retried", {{"error", status}});
    co_await SleepFor(clock, kStorageRetryDelay);
  }
}

Task<> SegmentLog::WaitForMaintenance() {
  const auto is_reclaimable = [](const Segment& segment) { return segment.pin.expired(); };
  while (std::ranges::none_of(sealed_, is_reclaimable)) {
    const TimePoint due_time = std::min(GetZeroFillTime(), GetSpareExpiryTime());
    if (due_time <= runtime_.clock.GetTime()) break;
    if (due_time == TimePoint::max()) {
      co_await maintenance_needed_.Wait();
    } else {
      co_await maintenance_needed_.WaitUntil(runtime_.clock, due_time);
    }
  }
}

TimePoint SegmentLog::GetZeroFillTime() const {
  if (!spares_.empty()) return TimePoint::max();
  if (!incomplete_spare_ || 2 * bytes_since_zero_fill_ >= kZeroFillChunkBytes) {
    return TimePoint::min();
  }
  return last_zero_fill_time_ + kMaxZeroFillPause;
}

TimePoint SegmentLog::GetSpareExpiryTime() const {
  if (spares_.size() <= kIdleSpareCount) return TimePoint::max();
  return spares_.front().recycle_time + spare_lifetime_;
}

Task<Status> SegmentLog::ReclaimSegments() {
  Status first_error;
  // The iterator stays valid across suspensions, because only this function erases from sealed_.
  for (auto next = sealed_.begin(); next != sealed_.end();) {
    const auto segment = next++;
    if (!segment->pin.expired()) continue;
    const bool is_recycled = segment->is_preallocated && spares_.size() < kMaxSpareCount;
    const Status status = co_await jobs_.RunJob(
        Lane::kSync, [file = segment->file, is_recycled, generation = runtime_.random()] {
          return is_recycled ? file->ChangeGeneration(generation) : file->RemoveFile();
        });
    if (!status.ok()) {
      segment->is_preallocated = false;
      first_error.Update(status);
      continue;
    }
    // DiscardUsedFiles has run meanwhile, so the next pass removes the file.
    if (is_recycled && !segment->is_preallocated) continue;
    for (const PartId id : segment->part_ids) ForgetRecord(id);
    if (is_recycled) AddSpare(std::move(segment->file), /*is_recycled=*/true);
    sealed_.erase(segment);
  }
  co_return first_error;
}

Task<Status> SegmentLog::ZeroFillChunk() {
  if (!incomplete_spare_) incomplete_spare_ = MakeSegment(runtime_.random()).file;
  // The appends that this chunk does not make up for count toward the next one.
  bytes_since_zero_fill_ -= std::min(bytes_since_zero_fill_, kZeroFillChunkBytes / 2);
  last_zero_fill_time_ = runtime_.clock.GetTime();
  auto preallocate = [file = incomplete_spare_, size = segment_bytes_] {
    StatusOr<bool> is_complete = file->PreallocateChunk(size);
    // Appends may need the space. The empty file stays, because it may be the only one.
    if (!is_complete.ok()) file->TruncateFile().IgnoreError();
    return is_complete;
  };
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await jobs_.RunJob(Lane::kSync, std::move(preallocate)));
  if (is_complete) AddSpare(std::move(incomplete_spare_), /*is_recycled=*/false);
  co_return OkStatus();
}

void SegmentLog::AddSpare(std::shared_ptr<SegmentFile> file, bool is_recycled) {
  bytes_since_zero_fill_ = 0;
  spares_.push_back({.file = std::move(file),
                     .is_preallocated = true,
                     .recycle_time = runtime_.clock.GetTime(),
                     .is_recycled = is_recycled});
}

}  // namespace waybill
