#include "storage/segment_file.h"

#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {

SegmentFile::SegmentFile(FileSystem& file_system, std::string directory, SegmentIdentity identity,
                         std::shared_ptr<File> handle)
    : file_system_(file_system),
      directory_(std::move(directory)),
      identity_(identity),
      file_(std::move(handle)) {}

StatusOr<bool> SegmentFile::PreallocateChunk(uint64_t size) {
  std::string bytes;
  if (preallocated_size_ == 0) {
    RETURN_IF_ERROR(OpenFile(OpenMode::kWriteDirect));
    bytes = EncodeSegmentHeader(identity_);
  }
  bytes.resize(std::min(kZeroFillChunkBytes, size - preallocated_size_));
  RETURN_IF_ERROR(file_->WriteAt(preallocated_size_, bytes));
  preallocated_size_ += bytes.size();
  if (preallocated_size_ < size) return false;
  RETURN_IF_ERROR(MarkSyncResult(file_->SyncData()));
  RETURN_IF_ERROR(SyncDirectory());
  is_created_ = true;
  return true;
}

Status SegmentFile::WriteRecords(uint64_t offset,
                                 std::span<const std::shared_ptr<const Part>> parts) {
  std::string bytes;
  if (!is_created_) {
    WAYBILL_CHECK(offset == kSegmentHeaderBytes);
    RETURN_IF_ERROR(OpenFile(OpenMode::kWriteDirect));
    bytes = EncodeSegmentHeader(identity_);
    offset = 0;
  }
  AppendRecords(offset, parts, bytes);

  File& segment_file = *file_;
  RETURN_IF_ERROR(segment_file.WriteAt(offset, bytes));
  // Every acknowledgement depends on the next line. A mutation test removes it by its text.
  RETURN_IF_ERROR(MarkSyncResult(segment_file.SyncData()));
  if (!is_created_) RETURN_IF_ERROR(SyncDirectory());
  is_created_ = true;
  return CheckPath();
}

Task<DurableWriteResult> SegmentFile::TryWriteRecords(
    WorkerPool& workers, uint64_t offset,
    std::span<const std::shared_ptr<const Part>> parts) const {
  std::string bytes;
  AppendRecords(offset, parts, bytes);
  return workers.TryWriteDurably(file_, offset, bytes);
}

Status SegmentFile::CheckPath() const { return file_ ? file_->CheckPath() : OkStatus(); }

Status SegmentFile::ChangeGeneration(uint64_t generation) {
  RETURN_IF_ERROR(file_system_.RenameFile(GetPath(identity_.generation), GetPath(generation)));
  identity_.generation = generation;
  RETURN_IF_ERROR(SyncDirectory());
  is_created_ = true;
  return OpenFile(OpenMode::kUpdateDirect);  // So that errors name the new path.
}

Status SegmentFile::TruncateFile() {
  file_.reset();
  preallocated_size_ = 0;
  return file_system_.OpenFile(GetPath(identity_.generation), OpenMode::kTruncate).status();
}

Status SegmentFile::RemoveFile() {
  file_.reset();
  RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, GetPath(identity_.generation)));
  return SyncDirectory();
}

void SegmentFile::AppendRecords(uint64_t offset, std::span<const std::shared_ptr<const Part>> parts,
                                std::string& bytes) const {
  size_t size = bytes.size();
  for (const auto& part : parts) size += GetSegmentRecordSize(part->GetMemoryBytes().size());
  bytes.reserve(size);
  for (const auto& part : parts) {
    AppendSegmentRecord(identity_, part->GetInfo().id, part->GetMemoryBytes(), offset, bytes);
    // The first write of a new file includes the file's header, which no sync has covered.
    if (&part == parts.data() && offset != 0) {
      MarkFirstRecordOfWrite(identity_.generation, offset, part->GetMemoryBytes().size(), bytes);
    }
  }
}

std::string SegmentFile::GetPath(uint64_t generation) const {
  return JoinPath(directory_, FormatSegmentFileName(generation));
}

Status SegmentFile::OpenFile(OpenMode mode) {
  ASSIGN_OR_RETURN(file_, file_system_.OpenFile(GetPath(identity_.generation), mode));
  // An asynchronous write can outlive a killed process, and must not land on a newer record.
  return file_->LockExclusively();
}

Status SegmentFile::SyncDirectory() {
  return MarkSyncResult(file_system_.SyncDirectory(directory_));
}

}  // namespace waybill
