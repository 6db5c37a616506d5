#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cli/client/input_batch.h"
#include "process/output.h"
#include "process/system.h"

namespace waybill {

// With a partition, input_name is a topic and line an offset.
Json DescribeRejection(std::string_view input_name, std::optional<int32_t> partition, uint64_t line,
                       const std::optional<std::string>& field, std::string_view message);

// The file of --rejects: a JSON line for each rejected event, with its position, its cause and its
// original bytes. Several processes can append to one. Its methods block.
class RejectLog {
 public:
  static StatusOr<RejectLog> Open(const std::string& path);

  Status AppendEvent(std::string_view input_name, const InputBatch& batch, size_t event_index,
                     const std::optional<std::string>& field, std::string_view message);
  Status SyncFile();

 private:
  RejectLog(FileDescriptor file, std::string path)
      : file_(std::move(file)), path_(std::move(path)) {}

  Status ReopenReplacedFile();
  Status AppendLine(std::string line);

  FileDescriptor file_;
  std::string path_;
  bool is_synced_ = true;
  Status sync_error_;  // Linux reports it only once.
};

}  // namespace waybill
