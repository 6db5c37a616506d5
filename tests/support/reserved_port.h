#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string>

#include "common/status.h"

namespace waybill {

// Keeps a loopback port bound without listening on it. The kernel gives it to no other connection,
// connecting to it is refused, and a server that sets SO_REUSEADDR can listen on it.
class ReservedPort {
 public:
  ReservedPort() : descriptor_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    const int is_enabled = 1;
    WAYBILL_CHECK(bind(descriptor_, reinterpret_cast<sockaddr*>(&address), size) == 0);
    WAYBILL_CHECK(getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &size) == 0);
    WAYBILL_CHECK(
        setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) == 0);
    number_ = ntohs(address.sin_port);
  }
  ReservedPort(const ReservedPort&) = delete;
  ReservedPort& operator=(const ReservedPort&) = delete;
  ~ReservedPort() { close(descriptor_); }

  uint16_t GetNumber() const { return number_; }
  std::string GetAddress() const { return fmt::format("127.0.0.1:{}", number_); }

 private:
  const int descriptor_;
  uint16_t number_ = 0;
};

}  // namespace waybill
