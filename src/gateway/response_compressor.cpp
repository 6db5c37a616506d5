#include "gateway/response_compressor.h"

#include <absl/strings/numbers.h>
#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <vector>

#include "common/bytes.h"
#include "common/status.h"

namespace waybill {
namespace {

constexpr size_t kOutputStepSize = 128 * kKiB;

class ZstdCompressor final : public ResponseCompressor {
 public:
  ZstdCompressor() {
    WAYBILL_CHECK(context_ != nullptr);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, 1);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
  }

  std::string_view GetName() const override { return "zstd"; }

  std::string CompressBytes(std::string_view bytes, bool is_last) override {
    std::string result;
    ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
    for (size_t unflushed_size = 1; unflushed_size > 0;) {
      const size_t size = result.size();
      result.resize(size + kOutputStepSize);
      ZSTD_outBuffer output{result.data(), result.size(), size};
      unflushed_size = ZSTD_compressStream2(context_.get(), &output, &input,
                                            is_last ? ZSTD_e_end : ZSTD_e_flush);
      WAYBILL_CHECK(!ZSTD_isError(unflushed_size));
      result.resize(output.pos);
    }
    return result;
  }

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
};

class GzipCompressor final : public ResponseCompressor {
 public:
  GzipCompressor() {
    isal_deflate_init(&stream_);
    stream_.gzip_flag = IGZIP_GZIP;
    stream_.flush = SYNC_FLUSH;
    stream_.level = 1;
    stream_.level_buf = level_buffer_.data();
    stream_.level_buf_size = uint32_t(level_buffer_.size());
  }

  std::string_view GetName() const override { return "gzip"; }

  std::string CompressBytes(std::string_view bytes, bool is_last) override {
    std::string result;
    stream_.next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(bytes.data()));
    stream_.avail_in = uint32_t(bytes.size());
    stream_.end_of_stream = is_last;
    // ISA-L returns once the input is flushed or the output is full.
    do {
      const size_t size = result.size();
      result.resize(size + kOutputStepSize);
      stream_.next_out = reinterpret_cast<uint8_t*>(result.data() + size);
      stream_.avail_out = kOutputStepSize;
      WAYBILL_CHECK(isal_deflate(&stream_) == COMP_OK);
      result.resize(result.size() - stream_.avail_out);
    } while (stream_.avail_out == 0 || stream_.avail_in > 0);
    return result;
  }

 private:
  isal_zstream stream_{};
  std::vector<uint8_t> level_buffer_ = std::vector<uint8_t>(ISAL_DEF_LVL1_DEFAULT);
};

// Returns 0 unless accept_encoding names coding.
double GetQuality(std::string_view accept_encoding, const char* coding) {
  boost::beast::http::ext_list codings(accept_encoding);
  const auto entry = codings.find(coding);
  if (entry == codings.end()) return 0;
  double quality = 1;
  for (const auto& [name, value] : entry->second) {
    if (boost::beast::iequals(name, "q") && !absl::SimpleAtod(std::string(value), &quality))
      return 0;
  }
  return quality;
}

}  // namespace

std::unique_ptr<ResponseCompressor> ResponseCompressor::Create(std::string_view accept_encoding) {
  const double zstd_quality = GetQuality(accept_encoding, "zstd");
  const double gzip_quality = GetQuality(accept_encoding, "gzip");
  const double quality = std::max(zstd_quality, gzip_quality);
  if (quality <= 0 || quality < GetQuality(accept_encoding, "identity")) return nullptr;
  if (quality == zstd_quality) return std::make_unique<ZstdCompressor>();
  return std::make_unique<GzipCompressor>();
}

}  // namespace waybill
