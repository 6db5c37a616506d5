#pragma once

#include <memory>
#include <string>

#include "backup/backup_directory.h"
#include "part/part_stream.h"

namespace waybill {

// Reads the unverified bytes of a backup's part in order, past the page cache. It keeps the file
// open, so that a bucket can read ahead. Blocking, except for the constructor.
class EncodedPartReader {
 public:
  EncodedPartReader(const BackupDirectory& directory, const BackupPart& part)
      : source_(directory.OpenPart(part)->GetPageSource().MakeUncachedCopy(OpenMode::kReadDirect)) {
  }

  // As Part::ReadEncodedIndex.
  StatusOr<std::string> ReadIndex() const {
    StatusOr<std::string> index = ReadPartIndex(*source_);
    return index.ok() ? index : source_->AnnotateError(index.status());
  }

  // The part has size further bytes.
  StatusOr<std::string> ReadNextChunk(uint64_t size) {
    std::string bytes(size, '\0');
    RETURN_IF_ERROR(
        source_->AnnotateError(source_->ReadFromFile(offset_, bytes, ReadMode::kBlocking)));
    offset_ += size;
    return bytes;
  }

 private:
  const std::unique_ptr<PageSource> source_;
  uint64_t offset_ = 0;
};

}  // namespace waybill
