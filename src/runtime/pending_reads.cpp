#include "runtime/pending_reads.h"

#include <map>
#include <mutex>

namespace waybill {
namespace {

struct ReadRegistry {
  std::mutex mutex;
  uint64_t last_id = 0;
  std::map<uint64_t, std::string_view> paths;  // By id.
};

// It is never destroyed, because a read may return while the process exits.
ReadRegistry& GetRegistry() {
  static auto* const kRegistry = new ReadRegistry;
  return *kRegistry;
}

uint64_t RegisterRead(std::string_view path) {
  ReadRegistry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  registry.paths.emplace(++registry.last_id, path);
  return registry.last_id;
}

}  // namespace

PendingReadScope::PendingReadScope(std::string_view path) : id_(RegisterRead(path)) {}

PendingReadScope::~PendingReadScope() {
  ReadRegistry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  registry.paths.erase(id_);
}

std::optional<PendingRead> FindOldestPendingRead(std::string_view path_prefix) {
  ReadRegistry& registry = GetRegistry();
  const std::lock_guard lock(registry.mutex);
  for (const auto& [id, path] : registry.paths) {
    if (path.starts_with(path_prefix)) return PendingRead{id, std::string(path)};
  }
  return std::nullopt;
}

}  // namespace waybill
