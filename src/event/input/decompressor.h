#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"

namespace waybill {

enum class ContentEncoding : uint8_t { kIdentity, kGzip, kZstd };

// Decompresses a stream of concatenated gzip members or zstd frames incrementally. Damaged input
// gives kInvalidArgument, and a zstd window above the limit gives kOutOfRange.
class Decompressor {
 public:
  // encoding is not kIdentity. max_window_size is a power of two.
  static std::unique_ptr<Decompressor> Create(ContentEncoding encoding, size_t max_window_size);
  virtual ~Decompressor() = default;

  // Consumes a prefix of input, and appends at most max_size bytes to output. Both may be empty.
  Status AppendOutput(std::string_view& input, size_t max_size, std::string& output);
  // Whether a call without input may give more output.
  bool HasPendingOutput() const { return has_pending_output_; }
  // Fails if the stream cannot end here.
  Status CheckEndOfStream() const;
  // The size of the input up to the end of the last complete frame.
  uint64_t GetVerifiedInputSize() const { return verified_input_size_; }
  virtual size_t GetMemorySize() const = 0;

 protected:
  explicit Decompressor(std::string_view format_name) : format_name_(format_name) {}

  // Removes the prefixes that it has read and written. Returns whether it completed a frame.
  virtual StatusOr<bool> DecompressBytes(std::string_view& input, std::span<char>& output,
                                         bool is_frame_start) = 0;
  Status MakeDataError(std::string_view cause) const;

 private:
  std::string_view format_name_;
  uint64_t input_size_ = 0;
  uint64_t verified_input_size_ = 0;
  bool has_frame_ = false;
  bool is_within_frame_ = false;
  bool has_pending_output_ = false;
};

}  // namespace waybill
