#pragma once

#include <iconv.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "event/input/decompressor.h"

namespace waybill {

// Converts the bytes of a request body or a file to text, incrementally. It decompresses them, and
// converts UTF-16 and UTF-32 with a byte order mark to UTF-8. It does not validate UTF-8.
class InputDecoder {
 public:
  // The most bytes that one call decompresses.
  static constexpr size_t kChunkSize = 128 * kKiB;

  // Without an encoding, the first bytes select it.
  InputDecoder(std::optional<ContentEncoding> encoding, size_t max_window_size);

  // Whether bytes, as a whole uncompressed input, need no conversion.
  static bool IsPlainText(std::string_view bytes);
  // Returns nothing if it needs more bytes. is_last says that none follow.
  static std::optional<ContentEncoding> DetectEncoding(std::string_view first_bytes, bool is_last);

  // Consumes a prefix of input, and appends to text, also before an error. is_last says that no
  // bytes follow input. Returns false if it can do nothing until input is longer.
  StatusOr<bool> DecodeChunk(std::string_view& input, bool is_last, std::string& text);

  // After an error, returns the bytes that it has not converted. Later ones are only decompressed.
  std::string StopConversion();

  // Whether another decoder can take over after the consumed_size bytes that this one has consumed.
  bool CanRestart(uint64_t consumed_size) const {
    return !decompressor_ || decompressor_->GetVerifiedInputSize() == consumed_size;
  }
  // Returns the bytes from which that decoder gives text, and then continues as this one does.
  std::string EncodeRestartPrefix(std::string_view text) const;

  bool IsAtEnd() const { return is_at_end_; }
  uint64_t GetDecompressedSize() const { return decompressed_size_; }
  // Of the consumed bytes that it has not yet converted.
  size_t GetPendingSize() const { return pending_bytes_.size(); }
  size_t GetMemorySize() const;

 private:
  Status AppendBytes(std::string_view& input, bool is_last, std::string& output);
  // Moves what it can from pending_bytes_ to text.
  Status ConvertPendingBytes(std::string& text);
  Status SelectCharset();
  Status TranscodeText(std::string& text);

  std::optional<ContentEncoding> encoding_;
  size_t max_window_size_;
  std::unique_ptr<Decompressor> decompressor_;
  uint64_t decompressed_size_ = 0;
  bool is_at_end_ = false;

  const char* charset_ = nullptr;     // Null until the first bytes have selected it.
  std::string_view byte_order_mark_;  // Of an input that needs converter_.
  std::unique_ptr<void, decltype(&iconv_close)> converter_{nullptr, iconv_close};
  std::string pending_bytes_;  // Decompressed, and not yet converted.
};

}  // namespace waybill
