#include "cli/client/input_verifier.h"

#include <algorithm>

namespace waybill {

InputVerifier::InputVerifier(InputSource& source, const InputDialect& dialect)
    : source_(source), decimal_mark_scan_(dialect) {}

Status InputVerifier::ReadAhead(Deadline deadline) {
  WAYBILL_CHECK(!is_finished_);
  const size_t old_size = unscanned_bytes_.size();
  RETURN_IF_ERROR(source_.ReadAhead(deadline, unscanned_bytes_));
  read_offset_ += unscanned_bytes_.size() - old_size;
  const bool is_last = source_.IsAtEnd();
  if (!encoding_) {
    encoding_ = InputDecoder::DetectEncoding(unscanned_bytes_, is_last);
    if (!encoding_) return OkStatus();
    if (encoding_ != ContentEncoding::kIdentity) {
      decompressor_ = Decompressor::Create(*encoding_, kMaxFileZstdWindowSize);
    }
  }
  decompression_status_ = ScanBytes(unscanned_bytes_, is_last);
  unscanned_bytes_.clear();
  verified_offset_ = decompressor_ ? decompressor_->GetVerifiedInputSize() : read_offset_;
  is_finished_ = is_last || !decompression_status_.ok();
  if (!decompression_status_.ok()) decimal_mark_scan_.AbortScan(decompression_status_);
  if (!is_finished_) return OkStatus();
  decompressor_.reset();
  if (const std::optional<uint64_t> line = decimal_mark_scan_.GetUnterminatedLine()) {
    if (const Status status = source_.CheckUnterminatedRow(); !status.ok()) {
      decimal_mark_scan_.AbortScan(AddContext(status, RecordPosition{.line = *line}.FormatText()));
    }
  }
  return OkStatus();
}

Status InputVerifier::ScanBytes(std::string_view bytes, bool is_last) {
  if (!decompressor_) {
    decimal_mark_scan_.AddBytes(bytes, is_last);
    return OkStatus();
  }
  for (std::string text; !bytes.empty() || decompressor_->HasPendingOutput(); text.clear()) {
    const Status status = decompressor_->AppendOutput(bytes, InputDecoder::kChunkSize, text);
    decimal_mark_scan_.AddBytes(text, /*is_last=*/false);  // It may end an intact member.
    RETURN_IF_ERROR(status);
  }
  if (!is_last) return OkStatus();
  RETURN_IF_ERROR(decompressor_->CheckEndOfStream());
  decimal_mark_scan_.AddBytes({}, is_last);
  return OkStatus();
}

Status InputVerifier::TakeVerifiedBytes(std::string& output) {
  const size_t size = std::min<uint64_t>(GetVerifiedSize(), InputSource::kReadSize);
  RETURN_IF_ERROR(source_.TakeBytes(size, output));
  taken_offset_ += size;
  return OkStatus();
}

StatusOr<std::string> InputVerifier::TakeUnverifiedBytes() {
  WAYBILL_CHECK(is_finished_);
  std::string bytes;
  if (!source_.IsAtEnd()) RETURN_IF_ERROR(source_.ReadAhead(Deadline(), bytes));
  read_offset_ += bytes.size();
  verified_offset_ = read_offset_;
  bytes.clear();
  RETURN_IF_ERROR(TakeVerifiedBytes(bytes));
  return bytes;
}

}  // namespace waybill
