#include "process/session_weights.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <thread>
#include <vector>

#include "process/system.h"
#include "runtime/clock.h"

namespace waybill {
namespace {

constexpr double kWeightRatioPerNice = 1.25;
constexpr int kMaxNice = 19;
// Without CAP_SYS_ADMIN, the kernel accepts one change in 100 ms on the whole machine.
constexpr Duration kRetryDelay = 25ms;
constexpr int kMaxAttemptCount = 20;

std::string GetAutogroupPath(pid_t pid) { return fmt::format("/proc/{}/autogroup", pid); }

Status WriteSessionNice(pid_t pid, int nice) {
  const std::string path = GetAutogroupPath(pid);
  const std::string text = std::to_string(nice);
  ASSIGN_OR_RETURN(const FileDescriptor file, OpenFileDescriptor(path, O_WRONLY));
  for (int attempt_count = 1; write(file.Get(), text.data(), text.size()) < 0; ++attempt_count) {
    if (errno == ESRCH) break;
    if (errno != EAGAIN || attempt_count == kMaxAttemptCount) return MakeSystemError("write", path);
    std::this_thread::sleep_for(kRetryDelay);
  }
  return OkStatus();
}

}  // namespace

int ComputeSessionNice(size_t member_count, size_t process_count, size_t processor_count) {
  const double weight_divisor =
      std::min(double(process_count) / double(member_count), 2.0 * double(processor_count));
  return std::min(int(std::lround(std::log(weight_divisor) / std::log(kWeightRatioPerNice))),
                  kMaxNice);
}

Status BalanceSessionWeights(std::span<const pid_t> pids) {
  // By the file's text, such as "/autogroup-12 nice 0\n".
  std::map<std::string, std::vector<pid_t>> sessions;
  size_t process_count = 0;
  for (const pid_t pid : pids) {
    const std::string text = ReadWholeFile(GetAutogroupPath(pid)).value_or("");
    if (text.empty()) continue;
    sessions[text].push_back(pid);
    ++process_count;
  }
  for (const auto& [text, members] : sessions) {
    const int nice = ComputeSessionNice(members.size(), process_count, CountProcessors());
    if (text.ends_with(fmt::format(" nice {}\n", nice))) continue;
    const Status status = WriteSessionNice(members.front(), nice);
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  }
  return OkStatus();
}

}  // namespace waybill
