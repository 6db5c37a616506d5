#include "cli/client/output_delivery.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <filesystem>

#include "cli/client/input_spool.h"
#include "process/output.h"
#include "process/system.h"

namespace waybill {
namespace {

using std::chrono::steady_clock;

constexpr const char* kOutputPath = "/proc/self/fd/1";
constexpr int kMaxPollIntervalMs = 32;
constexpr std::chrono::seconds kStopTimeout(3);
constexpr std::chrono::seconds kNoticeDelay(5);

// As of the first call. A parent may pass a temporary file without a name, and read it later.
bool WasOutputNamed() {
  static const bool kWasNamed = !IsDeleted(STDOUT_FILENO);
  return kWasNamed;
}

// size_request is the ioctl for the number of unread bytes. No event reports that it has become 0.
StatusOr<bool> WaitForReader(unsigned long size_request, const std::atomic<bool>& stop_flag) {
  steady_clock::time_point deadline = steady_clock::now() + kStopTimeout;
  steady_clock::time_point notice_time = steady_clock::now() + kNoticeDelay;
  for (int interval_ms = 1;; interval_ms = std::min(2 * interval_ms, kMaxPollIntervalMs)) {
    int unread_size = 0;
    if (ioctl(STDOUT_FILENO, size_request, &unread_size) != 0) {
      return MakeSystemError("inspect", "the output");
    }
    pollfd output{.fd = STDOUT_FILENO};
    if (poll(&output, 1, unread_size == 0 ? 0 : interval_ms) > 0) {
      return absl::InternalError("cannot write the output: its reader has ended");
    }
    if (unread_size == 0) return true;
    if (steady_clock::now() >= notice_time) {
      PrintDiagnostic("waiting: the cursor is saved once the output has been read");
      notice_time = steady_clock::time_point::max();
    }
    if (!stop_flag) deadline = steady_clock::now() + kStopTimeout;
    if (steady_clock::now() >= deadline) return false;
  }
}

}  // namespace

bool IsDeleted(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && status.st_nlink == 0;
}

Status PrepareOutputFile() {
  struct stat status{};
  if (fstat(STDOUT_FILENO, &status) != 0 || !S_ISREG(status.st_mode)) return OkStatus();
  WasOutputNamed();
  // The command may have inherited a file whose path it cannot open.
  std::error_code error;
  const std::string path = std::filesystem::read_symlink(kOutputPath, error);
  if (!error) SyncParentDirectory(path).IgnoreError();
  if (status.st_size > 0 && ReadFileTail(kOutputPath, 1).value_or("") != "\n") PrintText("\n");
  return FlushOutput();
}

StatusOr<bool> WaitForOutputDelivery(const std::atomic<bool>& stop_flag) {
  struct stat status{};
  if (fstat(STDOUT_FILENO, &status) != 0) return MakeSystemError("inspect", "the output");
  if (S_ISFIFO(status.st_mode)) return WaitForReader(FIONREAD, stop_flag);
  if (S_ISSOCK(status.st_mode)) return WaitForReader(SIOCOUTQ, stop_flag);
  if (!S_ISREG(status.st_mode)) return true;
  if (fdatasync(STDOUT_FILENO) != 0) return MakeSystemError("sync", "the output");
  if (status.st_nlink > 0 || !WasOutputNamed()) return true;
  return absl::InternalError("cannot write the output: its file has been deleted");
}

}  // namespace waybill
