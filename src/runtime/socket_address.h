// Internal to EventLoop.
#pragma once

#include <sys/socket.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "runtime/worker_pool.h"

namespace waybill::internal {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

struct SocketAddress {
  const sockaddr* GetData() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int GetFamily() const { return storage.ss_family; }

  sockaddr_storage storage;
  socklen_t size;
};

StatusOr<HostAndPort> ParseAddress(std::string_view address);
std::string FormatAddress(const SocketAddress& address);
bool IsLoopbackAddress(const SocketAddress& address);

// Returns at least one address. Blocks while it resolves a host name.
StatusOr<std::vector<SocketAddress>> ResolveAddress(const HostAndPort& target);
// Suspends only for a host name. Destroying the task cancels a lookup that is still queued.
Task<StatusOr<std::vector<SocketAddress>>> ResolveAddressAsync(WorkerPool& threads,
                                                               HostAndPort target);

}  // namespace waybill::internal
