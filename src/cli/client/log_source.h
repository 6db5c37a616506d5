#pragma once

#include <algorithm>
#include <memory>
#include <string>

#include "cli/client/input_source.h"
#include "cli/client/log_file.h"

namespace waybill {

// The bytes of one file of a followed log, from the end of a prefix on. It never ends, so that
// a partial line gives no record. At a rotation or the end of a rotated file it pauses: its reads
// fail, and a later source can continue after the last record.
class LogSource final : public InputSource {
 public:
  // live_path is the followed name if file has it, and otherwise empty.
  LogSource(std::shared_ptr<const LogFile> file, std::string live_path, const LogPrefix& prefix);

  bool IsStream() const override { return true; }
  bool IsAtEnd() const override { return false; }
  Status ReadAhead(Deadline deadline, std::string& output) override;
  Status TakeBytes(size_t size, std::string& output) override;
  Status CheckUnterminatedRow() const override { return OkStatus(); }

  // Converts an offset in the bytes of this source to one in the file.
  uint64_t GetFileOffset(uint64_t offset) const {
    return start_offset_ + offset - std::min<uint64_t>(offset, padding_.size());
  }
  // Whether the error of a read only means that the file has no more bytes now, or was truncated.
  bool IsPaused() const { return is_paused_; }
  bool HasReadCompleteFile() const { return has_read_complete_file_; }
  // Whether the file still has the bytes that were read.
  bool IsIntact() const;

 private:
  Status PauseReading();
  bool IsStillLive() const;

  std::shared_ptr<const LogFile> file_;
  std::string live_path_;
  LogPrefix read_prefix_;
  uint64_t start_offset_;
  uint64_t taken_offset_;
  // Precedes text that has no signature, so that the reader does not wait for one or find one.
  std::string_view padding_;
  bool has_read_padding_ = false;
  bool has_taken_padding_ = false;
  bool has_read_complete_file_ = false;
  bool is_paused_ = false;
};

}  // namespace waybill
