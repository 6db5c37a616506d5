#include "part/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>

namespace waybill {
namespace {

constexpr int kZstdLevel = 1;

size_t CompressWithZstd(std::string_view input, std::span<char> output) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  &ZSTD_freeCCtx);
  WAYBILL_CHECK(context != nullptr);
  const size_t size = ZSTD_compressCCtx(context.get(), output.data(), output.size(), input.data(),
                                        input.size(), kZstdLevel);
  return ZSTD_isError(size) ? 0 : size;
}

bool DecompressWithZstd(std::string_view input, std::span<char> output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  &ZSTD_freeDCtx);
  WAYBILL_CHECK(context != nullptr);
  return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), input.data(),
                             input.size()) == output.size();
}

bool DecompressWithLz4(std::string_view input, std::span<char> output) {
  return LZ4_decompress_safe(input.data(), output.data(), int(input.size()), int(output.size())) ==
         int(output.size());
}

}  // namespace

size_t CompressBytes(Compression compression, std::string_view input, std::span<char> output) {
  if (compression == Compression::kZstd) return CompressWithZstd(input, output);
  return LZ4_compress_default(input.data(), output.data(), int(input.size()), int(output.size()));
}

Status DecompressBytes(Compression compression, std::string_view input, std::span<char> output) {
  if (compression == Compression::kLz4 && DecompressWithLz4(input, output)) return OkStatus();
  if (compression == Compression::kZstd && DecompressWithZstd(input, output)) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "{} bytes with compression {} do not decompress to {}",
                   input.size(), int(compression), output.size());
}

}  // namespace waybill
