#include "storage/staged_download.h"

namespace waybill {
namespace {

// Small syncs keep a large transfer from stalling the write path's syncs on the same disk.
constexpr uint64_t kSyncIntervalBytes = 4 * kMiB;
constexpr uint64_t kRecoveryReadSize = kMiB;

uint64_t RoundDownToDiskBlock(uint64_t size) { return size - size % kDiskBlockSize; }

}  // namespace

StagedDownload::StagedDownload(StagingArea staging, const PartDescription& expected,
                               bool is_resumable)
    : staging_(std::move(staging)), expected_(expected), is_resumable_(is_resumable) {}

Status StagedDownload::Open(std::string_view index) {
  ASSIGN_OR_RETURN(verifier_, PartStreamVerifier::Create(index, expected_));
  return DiscardOnError(OpenFile());
}

Status StagedDownload::OpenFile() {
  const PartInfo& info = expected_.info;
  ASSIGN_OR_RETURN(file_, is_resumable_ ? staging_.OpenPartialFile(info.id, OpenMode::kWriteDirect)
                                        : staging_.CreateFile(info.id));
  ASSIGN_OR_RETURN(const uint64_t file_size, file_->GetSize());
  if (file_size > info.byte_count) {
    return MakeError(StatusCode::kUnavailable,
                     "the partial file of part {} has {} bytes, expected at most {}", info.id,
                     file_size, info.byte_count);
  }
  RecoverVerifiedPrefix(RoundDownToDiskBlock(file_size));
  return OkStatus();
}

// A crash can leave anything after the last sync, so the checksums decide what is kept.
void StagedDownload::RecoverVerifiedPrefix(uint64_t file_size) {
  for (bool is_intact = true; is_intact && GetReceivedSize() < file_size;) {
    std::string bytes(std::min(kRecoveryReadSize, file_size - GetReceivedSize()), '\0');
    if (!file_->ReadAt(GetReceivedSize(), bytes, ReadMode::kBlocking).ok()) break;
    buffer_ += bytes;
    is_intact = VerifyBuffer().ok();
    AdvanceWrittenSize(GetWritableBytes().size());
  }
  DiscardUnverifiedBytes();
}

Status StagedDownload::AppendChunk(std::string_view chunk) {
  buffer_ += chunk;
  RETURN_IF_ERROR(VerifyBuffer());
  return DiscardOnError(WriteVerifiedBytes());
}

void StagedDownload::DiscardUnverifiedBytes() {
  if (IsOpen()) buffer_.resize(verifier_->GetVerifiedSize() - written_size_);
}

Status StagedDownload::VerifyBuffer() {
  return verifier_->VerifyBytes(
      std::string_view(buffer_).substr(verifier_->GetVerifiedSize() - written_size_));
}

std::string_view StagedDownload::GetWritableBytes() const {
  return {buffer_.data(), RoundDownToDiskBlock(verifier_->GetVerifiedSize() - written_size_)};
}

void StagedDownload::AdvanceWrittenSize(size_t size) {
  written_size_ += size;
  buffer_.erase(0, size);
}

Status StagedDownload::WriteVerifiedBytes() {
  const std::string_view bytes = GetWritableBytes();
  if (bytes.empty()) return OkStatus();
  RETURN_IF_ERROR(file_->WriteAt(written_size_, bytes));
  AdvanceWrittenSize(bytes.size());
  // Without its last, partial disk block, a restart could not verify the section that ends there.
  if (is_resumable_ && written_size_ + kDiskBlockSize <= expected_.info.byte_count) {
    std::string last_block = buffer_.substr(0, verifier_->GetVerifiedSize() - written_size_);
    last_block.resize(kDiskBlockSize);
    RETURN_IF_ERROR(file_->WriteAt(written_size_, last_block));
  }
  return written_size_ - synced_size_ < kSyncIntervalBytes ? OkStatus() : SyncFile();
}

Status StagedDownload::Finish() {
  WAYBILL_CHECK(verifier_->GetVerifiedSize() == expected_.info.byte_count);
  RETURN_IF_ERROR(DiscardOnError(WriteLastBytes()));
  Reset();
  return OkStatus();
}

Status StagedDownload::WriteLastBytes() {
  if (is_resumable_) {
    // A direct write cannot end within a disk block. The file may have been removed meanwhile.
    ASSIGN_OR_RETURN(file_, staging_.OpenPartialFile(expected_.info.id, OpenMode::kUpdate));
  }
  RETURN_IF_ERROR(file_->WriteAt(written_size_, buffer_));
  RETURN_IF_ERROR(SyncFile());
  return is_resumable_ ? staging_.CompletePartialFile(expected_.info.id) : OkStatus();
}

Status StagedDownload::SyncFile() {
  RETURN_IF_ERROR(file_->SyncData());
  synced_size_ = written_size_;
  return OkStatus();
}

// After a failed write or sync, a later sync would not prove that the file is durable.
Status StagedDownload::DiscardOnError(Status status) {
  if (!status.ok()) DiscardFile();
  return status;
}

void StagedDownload::Reset() {
  file_.reset();
  buffer_.clear();
  written_size_ = synced_size_ = 0;
}

void StagedDownload::DiscardFile() {
  Reset();
  const PartId id = expected_.info.id;
  is_resumable_ ? staging_.DiscardPartialFile(id) : staging_.DiscardFile(id);
}

}  // namespace waybill
