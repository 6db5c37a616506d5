#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace waybill {

// Compresses a streamed body as one gzip member or zstd frame, since some clients ignore a second.
class ResponseCompressor {
 public:
  // Returns null if the header Accept-Encoding allows neither coding.
  static std::unique_ptr<ResponseCompressor> Create(std::string_view accept_encoding);
  virtual ~ResponseCompressor() = default;

  // The value of the header Content-Encoding.
  virtual std::string_view GetName() const = 0;
  // Flushes, so that the results so far decode to every byte so far.
  virtual std::string CompressBytes(std::string_view bytes, bool is_last) = 0;
};

}  // namespace waybill
