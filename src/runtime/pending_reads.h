// The blocking file reads that the threads of this process are waiting for. A thread whose read
// hangs cannot report that itself.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace waybill {

// Registers a read for its own lifetime, which path must outlast.
class PendingReadScope {
 public:
  explicit PendingReadScope(std::string_view path);
  PendingReadScope(const PendingReadScope&) = delete;
  PendingReadScope& operator=(const PendingReadScope&) = delete;
  ~PendingReadScope();

 private:
  uint64_t id_;
};

struct PendingRead {
  bool operator==(const PendingRead&) const = default;

  uint64_t id = 0;  // Unique in the process.
  std::string path;
};

std::optional<PendingRead> FindOldestPendingRead(std::string_view path_prefix);

}  // namespace waybill
