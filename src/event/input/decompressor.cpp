#include "event/input/decompressor.h"

#include <isa-l/igzip_lib.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <bit>

#include "common/bytes.h"

namespace waybill {
namespace {

// ISA-L inflates over twice as fast as zlib; see journal/input-formats.md.
class GzipDecompressor final : public Decompressor {
 public:
  GzipDecompressor() : Decompressor("gzip") {}

  size_t GetMemorySize() const override { return sizeof *this; }

 private:
  static std::string_view DescribeError(int result) {
    if (result == ISAL_INCORRECT_CHECKSUM) return "a checksum does not match";
    return result == ISAL_INVALID_WRAPPER || result == ISAL_UNSUPPORTED_METHOD
               ? "a member does not start with a gzip header"
               : "a block is damaged";
  }

  StatusOr<bool> DecompressBytes(std::string_view& input, std::span<char>& output,
                                 bool is_frame_start) override {
    const bool follows_member = is_frame_start && has_header_;
    if (has_padding_ || (follows_member && input.starts_with('\0'))) return SkipPadding(input);
    if (is_frame_start) StartMember();
    state_.next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(input.data()));
    state_.avail_in = uint32_t(input.size());
    state_.next_out = reinterpret_cast<uint8_t*>(output.data());
    state_.avail_out = uint32_t(output.size());
    int result = has_header_ ? ISAL_DECOMP_OK : isal_read_gzip_header(&state_, &header_);
    has_header_ = result == ISAL_DECOMP_OK;
    if (has_header_) result = isal_inflate(&state_);
    // After an error, avail_in may have wrapped around.
    if (result < 0) return MakeDataError(DescribeError(result));
    input.remove_prefix(input.size() - state_.avail_in);
    output = output.last(state_.avail_out);
    return state_.block_state == ISAL_BLOCK_FINISH;
  }

  // Block devices and archivers append zeros. Zeros before more data may have replaced a member.
  StatusOr<bool> SkipPadding(std::string_view& input) {
    has_padding_ = true;
    if (input.find_first_not_of('\0') != std::string_view::npos) {
      return MakeDataError("data follows the zero padding after a member");
    }
    input.remove_prefix(input.size());
    return true;
  }

  void StartMember() {
    isal_inflate_init(&state_);
    state_.crc_flag = ISAL_GZIP_NO_HDR_VER;  // It still verifies the trailer.
    header_ = {};
    has_header_ = false;
  }

  inflate_state state_{};
  isal_gzip_header header_{};  // Keeps the progress through a header that spans calls.
  bool has_header_ = false;
  bool has_padding_ = false;
};

class ZstdDecompressor final : public Decompressor {
 public:
  explicit ZstdDecompressor(size_t max_window_size)
      : Decompressor("zstd"), max_window_size_(max_window_size) {
    WAYBILL_CHECK(context_ != nullptr);
    WAYBILL_CHECK(!ZSTD_isError(
        ZSTD_DCtx_setParameter(context_, ZSTD_d_windowLogMax, std::countr_zero(max_window_size))));
  }
  ~ZstdDecompressor() override { ZSTD_freeDCtx(context_); }

  size_t GetMemorySize() const override { return ZSTD_sizeof_DCtx(context_); }

 private:
  // The library also decodes formats from before version 0.8, without applying the window limit.
  // Their magic numbers differ in the first byte.
  static bool CanStartFrame(uint8_t byte) {
    return byte == uint8_t(ZSTD_MAGICNUMBER) ||
           (byte & ZSTD_MAGIC_SKIPPABLE_MASK) == uint8_t(ZSTD_MAGIC_SKIPPABLE_START);
  }

  StatusOr<bool> DecompressBytes(std::string_view& input, std::span<char>& output,
                                 bool is_frame_start) override {
    if (is_frame_start && !CanStartFrame(input.front())) {
      return MakeDataError(ZSTD_getErrorString(ZSTD_error_prefix_unknown));
    }
    ZSTD_inBuffer source{.src = input.data(), .size = input.size()};
    ZSTD_outBuffer destination{.dst = output.data(), .size = output.size()};
    const size_t result = ZSTD_decompressStream(context_, &destination, &source);
    input.remove_prefix(source.pos);
    output = output.subspan(destination.pos);
    if (!ZSTD_isError(result)) return result == 0;
    if (ZSTD_getErrorCode(result) != ZSTD_error_frameParameter_windowTooLarge) {
      return MakeDataError(ZSTD_getErrorName(result));
    }
    return MakeError(StatusCode::kOutOfRange,
                     "the zstd window exceeds the limit of {} bytes; compress without --long or "
                     "--ultra",
                     max_window_size_);
  }

  size_t max_window_size_;
  ZSTD_DCtx* const context_ = ZSTD_createDCtx();
};

}  // namespace

std::unique_ptr<Decompressor> Decompressor::Create(ContentEncoding encoding,
                                                   size_t max_window_size) {
  if (encoding == ContentEncoding::kGzip) return std::make_unique<GzipDecompressor>();
  return std::make_unique<ZstdDecompressor>(max_window_size);
}

Status Decompressor::AppendOutput(std::string_view& input, size_t max_size, std::string& output) {
  // Input that gives no output must not make one call long either.
  std::string_view unread = input.substr(0, max_size);
  input.remove_prefix(unread.size());
  output.resize(output.size() + max_size);
  std::span<char> unwritten = std::span(output).last(max_size);
  Status status;
  while (status.ok() && !unwritten.empty() && (!unread.empty() || has_pending_output_)) {
    const size_t unread_size = unread.size();
    const StatusOr<bool> is_frame_end = DecompressBytes(unread, unwritten, !is_within_frame_);
    status = is_frame_end.status();
    has_frame_ = true;
    is_within_frame_ = !is_frame_end.value_or(false);
    input_size_ += unread_size - unread.size();
    if (!is_within_frame_) verified_input_size_ = input_size_;
    has_pending_output_ = is_within_frame_ && unwritten.empty();
  }
  input = {unread.data(), unread.size() + input.size()};
  output.resize(output.size() - unwritten.size());
  return status;
}

Status Decompressor::CheckEndOfStream() const {
  return has_frame_ && !is_within_frame_ ? OkStatus() : MakeDataError("it is truncated");
}

Status Decompressor::MakeDataError(std::string_view cause) const {
  return MakeError(StatusCode::kInvalidArgument, "invalid {} data: {}", format_name_, cause);
}

}  // namespace waybill
