// The text of a file of a followed log: its bytes after decompression, without the NUL bytes at
// both ends. Every size and hash of a position refers to it.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "cli/client/log_file.h"

namespace waybill {

class LogTextReader {
 public:
  // It decodes the first input_size bytes of file, which must outlive it.
  LogTextReader(const LogFile& file, uint64_t input_size);

  // Appends some text, possibly none. Returns false at the end, at damaged compressed data, and
  // once a compressed file has changed.
  StatusOr<bool> AppendText(std::string& output);
  // These are valid after the end.
  Status GetDamage() const;
  uint64_t GetVerifiedInputSize() const;

 private:
  StatusOr<bool> DecodeChunk(std::string& output);

  const LogFile& file_;
  uint64_t input_size_;
  uint64_t offset_ = 0;
  std::unique_ptr<Decompressor> decompressor_;
  std::string input_;
  std::string_view undecoded_input_;
  Status damage_;
  bool has_text_ = false;
  // These many NUL bytes precede chunk_. They count only if it has any other byte.
  uint64_t nul_count_ = 0;
  std::string chunk_;
};

// Returns at most LogPrefix::kHeadSize bytes, also if no checksum covers them.
StatusOr<std::string> ReadTextHead(const LogFile& file);

// The result of one pass over a file's text.
struct LogTextScan {
  // Whether the text starts with prefix, whose size the scan has been given.
  bool StartsWith(const LogPrefix& prefix) const;

  std::map<uint64_t, LogPrefix> prefixes;  // By size.
  std::set<uint64_t> line_end_sizes;       // Of the prefixes that a line end ends or follows.
  // These are set for a compressed file, which is read to its end.
  LogPrefix whole_text;
  uint64_t verified_input_size = 0;
  Status damage;
};

StatusOr<LogTextScan> ScanLogText(const LogFile& file, std::set<uint64_t> sizes);

}  // namespace waybill
