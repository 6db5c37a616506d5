#include "cli/client/log_text.h"

#include <algorithm>

#include "cli/client/input_dialect.h"

namespace waybill {
namespace {

constexpr size_t kChunkSize = InputDecoder::kChunkSize;

bool IsLineEnd(char byte) { return byte == '\n' || byte == '\r'; }

}  // namespace

LogTextReader::LogTextReader(const LogFile& file, uint64_t input_size)
    : file_(file), input_size_(input_size) {
  if (file.IsCompressed()) {
    decompressor_ = Decompressor::Create(file.GetEncoding(), kMaxFileZstdWindowSize);
  }
}

StatusOr<bool> LogTextReader::AppendText(std::string& output) {
  if (chunk_.empty()) {
    ASSIGN_OR_RETURN(const bool has_chunk, DecodeChunk(chunk_));
    if (!has_chunk) return false;
    const size_t leading_size = std::min(chunk_.find_first_not_of('\0'), chunk_.size());
    if (has_text_) nul_count_ += leading_size;
    chunk_.erase(0, leading_size);
    if (chunk_.empty()) return true;
  }
  has_text_ = true;
  const size_t nul_size = std::min<uint64_t>(nul_count_, kChunkSize);
  output.append(nul_size, '\0');
  nul_count_ -= nul_size;
  if (nul_count_ > 0) return true;
  const size_t text_size = chunk_.find_last_not_of('\0') + 1;
  output.append(chunk_, 0, text_size);
  nul_count_ = chunk_.size() - text_size;
  chunk_.clear();
  return true;
}

StatusOr<bool> LogTextReader::DecodeChunk(std::string& output) {
  if (!damage_.ok()) return false;
  if (undecoded_input_.empty() && !(decompressor_ && decompressor_->HasPendingOutput())) {
    input_.clear();
    std::string& bytes = decompressor_ ? input_ : output;
    RETURN_IF_ERROR(
        file_.ReadBytes(offset_, std::min<uint64_t>(input_size_ - offset_, kChunkSize), bytes));
    offset_ += bytes.size();
    if (!decompressor_) return !bytes.empty();
    if (bytes.empty() || !file_.IsUnchanged()) return false;
    undecoded_input_ = input_;
  }
  damage_ = decompressor_->AppendOutput(undecoded_input_, kChunkSize, output);
  return true;
}

Status LogTextReader::GetDamage() const {
  return decompressor_ && damage_.ok() ? decompressor_->CheckEndOfStream() : damage_;
}

uint64_t LogTextReader::GetVerifiedInputSize() const {
  return decompressor_ ? decompressor_->GetVerifiedInputSize() : offset_;
}

StatusOr<std::string> ReadTextHead(const LogFile& file) {
  if (!file.IsCompressed()) return file.GetHead();
  LogTextReader reader(file, file.GetSize());
  std::string head;
  for (bool has_text = true; has_text && head.size() < LogPrefix::kHeadSize;) {
    ASSIGN_OR_RETURN(has_text, reader.AppendText(head));
  }
  return head.substr(0, LogPrefix::kHeadSize);
}

bool LogTextScan::StartsWith(const LogPrefix& prefix) const {
  const auto entry = prefixes.find(prefix.size);
  return entry != prefixes.end() && entry->second.Matches(prefix);
}

StatusOr<LogTextScan> ScanLogText(const LogFile& file, std::set<uint64_t> sizes) {
  LogTextScan scan{.prefixes = {{0, {}}}};
  sizes.erase(0);
  if (!file.IsCompressed()) sizes.erase(sizes.upper_bound(file.GetSize()), sizes.end());
  LogTextReader reader(file, file.GetSize());
  PrefixBuilder builder;
  const auto record_prefix = [&](char next_byte) {
    scan.prefixes[builder.size] = builder.ComputePrefix();
    if (IsLineEnd(next_byte) || (!builder.tail.empty() && IsLineEnd(builder.tail.back()))) {
      scan.line_end_sizes.insert(builder.size);
    }
  };
  for (std::string chunk; file.IsCompressed() || !sizes.empty(); chunk.clear()) {
    ASSIGN_OR_RETURN(const bool has_text, reader.AppendText(chunk));
    if (!has_text) break;
    std::string_view text = chunk;
    for (; !sizes.empty() && *sizes.begin() < builder.size + text.size();
         sizes.erase(sizes.begin())) {
      const size_t size = *sizes.begin() - builder.size;
      builder.AppendBytes(text.substr(0, size));
      text.remove_prefix(size);
      record_prefix(text.front());
    }
    builder.AppendBytes(text);
  }
  record_prefix('\0');
  if (!file.IsCompressed()) return scan;
  scan.whole_text = builder.ComputePrefix();
  scan.verified_input_size = reader.GetVerifiedInputSize();
  scan.damage = reader.GetDamage();
  return scan;
}

}  // namespace waybill
