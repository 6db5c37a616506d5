#include "cli/client/reject_log.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/client/input_spool.h"
#include "cli/client/output_delivery.h"
#include "event/utf8.h"

namespace waybill {

Json DescribeRejection(std::string_view input_name, std::optional<int32_t> partition, uint64_t line,
                       const std::optional<std::string>& field, std::string_view message) {
  Json entry = partition ? Json{{"topic", input_name}, {"partition", *partition}, {"offset", line}}
                         : Json{{"file", input_name}, {"line", line}};
  entry["field"] = field ? Json(*field) : Json();
  entry["message"] = message;
  return entry;
}

StatusOr<RejectLog> RejectLog::Open(const std::string& path) {
  struct stat status{};
  // A pipe or a terminal cannot make the events durable.
  if (stat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode)) {
    return MakeError(StatusCode::kInvalidArgument, "--rejects: {} is not a regular file", path);
  }
  ASSIGN_OR_RETURN(FileDescriptor file, OpenFileDescriptor(path, O_RDWR | O_CREAT, 0600));
  RETURN_IF_ERROR(SyncParentDirectory(path));
  return RejectLog(std::move(file), path);
}

Status RejectLog::AppendEvent(std::string_view input_name, const InputBatch& batch,
                              size_t event_index, const std::optional<std::string>& field,
                              std::string_view message) {
  const EventOrigin& origin = batch.positions.GetOrigin(event_index);
  Json entry = DescribeRejection(input_name, origin.partition, origin.line, field, message);
  const InputBatch& original = batch.GetOriginal();
  if (original.format == BatchFormat::kCsv) entry["csv_header"] = original.GetPrefix();
  const std::string record(original.GetRecordText(batch.GetOriginalIndex(event_index)));
  if (ValidateUtf8(record).ok()) {
    entry["record"] = record;
  } else {
    entry["record_base64"] = absl::Base64Escape(record);
  }
  const std::string line = entry.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  do {
    RETURN_IF_ERROR(ReopenReplacedFile());
    RETURN_IF_ERROR(AppendLine(line));
  } while (IsDeleted(file_.Get()));
  return OkStatus();
}

// An operator may delete or rotate the file at any time.
Status RejectLog::ReopenReplacedFile() {
  struct stat path_status{};
  struct stat file_status{};
  if (stat(path_.c_str(), &path_status) == 0 && fstat(file_.Get(), &file_status) == 0 &&
      path_status.st_dev == file_status.st_dev && path_status.st_ino == file_status.st_ino) {
    if (file_status.st_nlink > 0) return OkStatus();
    return MakeError(StatusCode::kNotFound, "--rejects: {} names a deleted file", path_);
  }
  RETURN_IF_ERROR(SyncFile());
  ASSIGN_OR_RETURN(*this, Open(path_));
  return OkStatus();
}

Status RejectLog::AppendLine(std::string line) {
  if (TEMP_FAILURE_RETRY(flock(file_.Get(), LOCK_EX)) != 0) return MakeSystemError("lock", path_);
  const absl::Cleanup unlock_file = [this] { flock(file_.Get(), LOCK_UN); };
  const off_t size = lseek(file_.Get(), 0, SEEK_END);
  if (size < 0) return MakeSystemError("inspect", path_);
  // A full disk or a killed process may have left a partial line.
  std::string last_byte;
  if (size > 0) RETURN_IF_ERROR(AppendFileRange(file_, path_, size - 1, 1, last_byte));
  if (size > 0 && last_byte != "\n") line.insert(0, 1, '\n');
  is_synced_ = false;
  return WriteFileRange(file_, path_, size, line);
}

Status RejectLog::SyncFile() {
  if (!std::exchange(is_synced_, true) && fdatasync(file_.Get()) != 0) {
    sync_error_ = MakeSystemError("sync", path_);
  }
  return sync_error_;
}

}  // namespace waybill
