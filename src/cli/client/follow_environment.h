#pragma once

#include <absl/time/time.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>

#include "runtime/file_descriptor.h"

namespace waybill {

// What a followed log needs from the host apart from files. The model test replaces it.
class FollowEnvironment {
 public:
  using Time = std::chrono::steady_clock::time_point;

  virtual ~FollowEnvironment() = default;

  virtual Time GetTime() const;
  // The clock of modification times.
  virtual absl::Time GetWallTime() const;
  virtual void Sleep(std::chrono::milliseconds duration);
  // As ProbeWriter.
  virtual std::optional<bool> HasWriter(const FileDescriptor& file) const;
  // Calls task several times a second, on another thread, until the result is destroyed.
  virtual std::shared_ptr<void> StartPeriodicTask(std::function<void()> task);
};

FollowEnvironment& GetHostEnvironment();

}  // namespace waybill
