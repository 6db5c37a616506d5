#pragma once

#include <memory>
#include <optional>
#include <string>

#include "part/part_stream.h"
#include "storage/staging_area.h"

namespace waybill {

// Writes a part that arrives in chunks to the staging area. Only verified bytes reach the file.
// Blocking; one thread at a time may use it.
//
// Wrong bytes are kDataLoss, after which the download can continue from another source. Any other
// error removes the file, and the download starts again.
class StagedDownload {
 public:
  // A resumable download bypasses the page cache, and uses a partial file that outlives the
  // process.
  StagedDownload(StagingArea staging, const PartDescription& expected, bool is_resumable);

  bool IsOpen() const { return file_ != nullptr; }
  // index is as in ReadPartIndex. Keeps the verified prefix of an existing partial file.
  Status Open(std::string_view index);

  // The offset of the next chunk.
  uint64_t GetReceivedSize() const { return written_size_ + buffer_.size(); }
  Status AppendChunk(std::string_view chunk);
  // Call it before a change of source, so that a mismatch identifies the source that caused it.
  void DiscardUnverifiedBytes();
  // Call it when every byte is received. Closes the file, and leaves it synced for
  // PartStore::PublishParts.
  Status Finish();
  void DiscardFile();

 private:
  Status OpenFile();
  void RecoverVerifiedPrefix(uint64_t file_size);
  Status VerifyBuffer();
  // The verified bytes of buffer_ that fill whole disk blocks.
  std::string_view GetWritableBytes() const;
  void AdvanceWrittenSize(size_t size);
  Status WriteVerifiedBytes();
  Status WriteLastBytes();
  Status SyncFile();
  Status DiscardOnError(Status status);
  void Reset();

  const StagingArea staging_;
  const PartDescription expected_;
  const bool is_resumable_;
  std::optional<PartStreamVerifier> verifier_;
  std::unique_ptr<File> file_;
  std::string buffer_;  // The received bytes after written_size_.
  uint64_t written_size_ = 0;
  uint64_t synced_size_ = 0;
};

}  // namespace waybill
