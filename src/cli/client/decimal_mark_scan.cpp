#include "cli/client/decimal_mark_scan.h"

#include <fcntl.h>

#include <filesystem>
#include <memory>

#include "cli/client/batch_reader.h"

namespace waybill {

Task<Status> ScanDecimalMarks(Runtime& runtime, std::string path, std::string name,
                              const std::atomic<bool>& stop_flag) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(FileDescriptor file, OpenFileDescriptor(path, O_RDONLY));
  const auto reader =
      std::make_shared<BatchReader>(std::move(file), std::move(name), BatchFormat::kCsv, SIZE_MAX);
  Status status;
  while (status.ok() && !reader->IsAtEnd() && !stop_flag) {
    status = co_await RunOnWorker(runtime.workers, Lane::kRead,
                                  [reader] { return reader->ReadBatch().status(); });
  }
  // Any other error is reported after the events before it have been saved.
  co_return reader->GetPointCheck().HasFailed() ? status : OkStatus();
}

}  // namespace waybill
