// Internal to EventLoop.
#pragma once

#include <sys/socket.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace waybill::internal {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;

  std::strong_ordering operator<=>(const HostAndPort&) const = default;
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
// The same without blocking. Fails for a host name.
StatusOr<std::vector<SocketAddress>> ParseNumericAddress(const HostAndPort& target);

}  // namespace waybill::internal
