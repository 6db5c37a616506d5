#include "runtime/socket_address.h"

#include <netdb.h>

#include <array>
#include <cstring>

#include "common/integer_text.h"

namespace waybill::internal {
namespace {

using AddressList = std::vector<SocketAddress>;

StatusOr<AddressList> GetAddressInfo(const HostAndPort& target, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error =
          getaddrinfo(target.host.c_str(), std::to_string(target.port).c_str(), &hints, &results)) {
    return MakeError(StatusCode::kUnavailable, "cannot resolve {}: {}", target.host,
                     gai_strerror(error));
  }
  AddressList addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    SocketAddress& address = addresses.emplace_back();
    address.size = result->ai_addrlen;
    std::memcpy(&address.storage, result->ai_addr, address.size);
  }
  freeaddrinfo(results);
  return addresses;
}

}  // namespace

StatusOr<HostAndPort> ParseAddress(std::string_view address) {
  if (const size_t colon = address.rfind(':'); colon != std::string_view::npos) {
    std::string_view host = address.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    const std::optional<uint16_t> port = ParseInteger<uint16_t>(address.substr(colon + 1));
    if (!host.empty() && port) return HostAndPort{std::string(host), *port};
  }
  return MakeError(StatusCode::kInvalidArgument, "address \"{}\" is not HOST:PORT", address);
}

std::string FormatAddress(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address.GetData(), address.size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return address.GetFamily() == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                         : fmt::format("{}:{}", host.data(), port.data());
}

bool IsLoopbackAddress(const SocketAddress& address) {
  const std::string text = FormatAddress(address);
  return text.starts_with("127.") || text.starts_with("[::1]:");
}

StatusOr<AddressList> ResolveAddress(const HostAndPort& target) {
  return GetAddressInfo(target, 0);
}

StatusOr<AddressList> ParseNumericAddress(const HostAndPort& target) {
  return GetAddressInfo(target, AI_NUMERICHOST);
}

}  // namespace waybill::internal
