#include "cli/client/follow_environment.h"

#include <absl/time/clock.h>

#include <thread>

#include "runtime/file_lease.h"

namespace waybill {

FollowEnvironment::Time FollowEnvironment::GetTime() const {
  return std::chrono::steady_clock::now();
}

absl::Time FollowEnvironment::GetWallTime() const { return absl::Now(); }

void FollowEnvironment::Sleep(std::chrono::milliseconds duration) {
  std::this_thread::sleep_for(duration);
}

std::optional<bool> FollowEnvironment::HasWriter(const FileDescriptor& file) const {
  return ProbeWriter(file);
}

std::shared_ptr<void> FollowEnvironment::StartPeriodicTask(std::function<void()> task) {
  return std::make_shared<std::jthread>([task = std::move(task)](const std::stop_token& token) {
    constexpr std::chrono::milliseconds kInterval(20);
    for (; !token.stop_requested(); std::this_thread::sleep_for(kInterval)) task();
  });
}

FollowEnvironment& GetHostEnvironment() {
  static FollowEnvironment environment;
  return environment;
}

}  // namespace waybill
