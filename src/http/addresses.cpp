#include "http/addresses.h"

#include <arpa/inet.h>

#include "common/integer_text.h"
#include "common/url.h"
#include "runtime/socket_address.h"

namespace waybill {
namespace {

std::string_view GetHost(std::string_view address) { return address.substr(0, address.rfind(':')); }

bool IsWildcardAddress(std::string_view address) {
  const std::string host(GetHost(address));
  if (host.starts_with('[')) {
    in6_addr parsed{};
    return inet_pton(AF_INET6, host.substr(1, host.size() - 2).c_str(), &parsed) == 1 &&
           IN6_IS_ADDR_UNSPECIFIED(&parsed);
  }
  in_addr parsed{};
  return inet_aton(host.c_str(), &parsed) != 0 && parsed.s_addr == INADDR_ANY;
}

}  // namespace

Status ValidateAddress(std::string_view flag, std::string_view address) {
  const std::string_view host = GetHost(address);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (!host.empty() && host.size() < address.size() &&
      (is_bracketed || host.find_first_of(":/ ") == std::string_view::npos)) {
    if (ParseInteger<uint16_t>(address.substr(host.size() + 1)).value_or(0) != 0) return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} must be HOST:PORT with a port from 1 to 65535, got '{}'", flag, address);
}

Status ValidateEtcdEndpoints(const std::vector<std::string>& endpoints, bool uses_tls) {
  for (const std::string& endpoint : endpoints) {
    const UrlParts url = SplitUrlScheme(endpoint);
    RETURN_IF_ERROR(ValidateAddress("--etcd", url.address));
    if (url.uses_tls.value_or(uses_tls) == uses_tls) continue;
    return MakeError(StatusCode::kInvalidArgument, "--etcd must use {} {} --tls-dir, got '{}'",
                     GetUrlPrefix(uses_tls), uses_tls ? "with" : "without", endpoint);
  }
  return OkStatus();
}

std::string GetHostName(std::string_view address) { return internal::ParseAddress(address)->host; }

bool IsLoopbackHost(const std::string& host_name) {
  in_addr ipv4{};
  in6_addr ipv6{};
  if (inet_pton(AF_INET, host_name.c_str(), &ipv4) == 1)
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  if (inet_pton(AF_INET6, host_name.c_str(), &ipv6) == 1) return IN6_IS_ADDR_LOOPBACK(&ipv6);
  return host_name == "localhost";
}

StatusOr<std::string> ResolveAdvertisedAddress(std::string_view listen_flag,
                                               const std::string& listen_address,
                                               std::string_view advertise_flag,
                                               const std::string& advertised_address) {
  RETURN_IF_ERROR(ValidateAddress(listen_flag, listen_address));
  const std::string& address = advertised_address.empty() ? listen_address : advertised_address;
  RETURN_IF_ERROR(ValidateAddress(advertise_flag, address));
  if (!IsWildcardAddress(address)) return address;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is a wildcard address; set {} to an address that other machines can reach",
                   address, advertise_flag);
}

}  // namespace waybill
