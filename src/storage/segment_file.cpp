#include "storage/segment_file.h"

#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// Small enough that an append to the same disk never queues behind much of it.
constexpr size_t kZeroFillChunkBytes = 256 * kKiB;

}  // namespace

SegmentFile::SegmentFile(FileSystem& file_system, std::string directory, SegmentIdentity identity)
    : file_system_(file_system), directory_(std::move(directory)), identity_(identity) {}

Status SegmentFile::Preallocate(uint64_t size) {
  RETURN_IF_ERROR(OpenFile());
  RETURN_IF_ERROR(file_->WriteAt(0, EncodeSegmentHeader(identity_)));
  const std::string zeros(kZeroFillChunkBytes, '\0');
  for (uint64_t offset = kSegmentHeaderBytes; offset < size; offset += zeros.size()) {
    RETURN_IF_ERROR(file_->WriteAt(offset, std::string_view(zeros).substr(0, size - offset)));
  }
  RETURN_IF_ERROR(MarkSyncResult(file_->SyncData()));
  RETURN_IF_ERROR(SyncDirectory());
  is_created_ = true;
  return OkStatus();
}

Status SegmentFile::WriteRecords(uint64_t offset,
                                 std::span<const std::shared_ptr<const Part>> parts) {
  std::string bytes;
  if (!is_created_) {
    WAYBILL_CHECK(offset == kSegmentHeaderBytes);
    RETURN_IF_ERROR(OpenFile());
    bytes = EncodeSegmentHeader(identity_);
    offset = 0;
  }
  size_t size = bytes.size();
  for (const auto& part : parts) size += GetSegmentRecordSize(part->GetMemoryBytes().size());
  bytes.reserve(size);
  for (const auto& part : parts) {
    AppendSegmentRecord(identity_, part->GetInfo().id, part->GetMemoryBytes(), offset, bytes);
  }

  File& segment_file = *file_;
  RETURN_IF_ERROR(segment_file.WriteAt(offset, bytes));
  // Every acknowledgement depends on the next line. A mutation test removes it by its text.
  RETURN_IF_ERROR(MarkSyncResult(segment_file.SyncData()));
  if (!is_created_) RETURN_IF_ERROR(SyncDirectory());
  is_created_ = true;
  return OkStatus();
}

Status SegmentFile::ChangeGeneration(uint64_t generation) {
  RETURN_IF_ERROR(file_system_.RenameFile(GetPath(identity_.generation), GetPath(generation)));
  identity_.generation = generation;
  RETURN_IF_ERROR(SyncDirectory());
  return OpenFile();  // So that errors name the new path.
}

Status SegmentFile::RemoveFile() {
  file_.reset();
  RETURN_IF_ERROR(RemoveFileIfPresent(file_system_, GetPath(identity_.generation)));
  return SyncDirectory();
}

std::string SegmentFile::GetPath(uint64_t generation) const {
  return JoinPath(directory_, FormatSegmentFileName(generation));
}

Status SegmentFile::OpenFile() {
  ASSIGN_OR_RETURN(file_,
                   file_system_.OpenFile(GetPath(identity_.generation), OpenMode::kWriteDirect));
  return OkStatus();
}

Status SegmentFile::SyncDirectory() {
  return MarkSyncResult(file_system_.SyncDirectory(directory_));
}

}  // namespace waybill
