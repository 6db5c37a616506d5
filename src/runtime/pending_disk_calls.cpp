#include "runtime/pending_disk_calls.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <cerrno>
#include <map>
#include <mutex>

namespace waybill {
namespace {

struct CallRegistry {
  struct Call {
    std::string_view operation;
    std::string_view path;
  };

  std::mutex mutex;
  uint64_t last_id = 0;
  std::map<uint64_t, Call> calls;  // By id.
};

// It is never destroyed, because a call may return while the process exits.
CallRegistry& GetRegistry() {
  static auto* const kRegistry = new CallRegistry;
  return *kRegistry;
}

bool IsWithin(std::string_view path, std::string_view directory) {
  while (directory.ends_with('/')) directory.remove_suffix(1);
  return path.starts_with(directory) &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

}  // namespace

PendingDiskCall::PendingDiskCall(std::string_view operation, std::string_view path) {
  CallRegistry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  id_ = ++registry.last_id;
  registry.calls.emplace(id_, CallRegistry::Call{operation, path});
}

PendingDiskCall::~PendingDiskCall() {
  const absl::Cleanup restore_error = [error = errno] { errno = error; };
  CallRegistry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  registry.calls.erase(id_);
}

uint64_t GetLastDiskCallId() {
  CallRegistry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  return registry.last_id;
}

std::string DescribePendingDiskCall(std::string_view directory, uint64_t max_id) {
  CallRegistry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  for (const auto& [id, call] : registry.calls) {
    if (id > max_id) break;
    if (IsWithin(call.path, directory))
      return fmt::format("the {} of {}", call.operation, call.path);
  }
  return "";
}

}  // namespace waybill
