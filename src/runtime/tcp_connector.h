// Internal to EventLoop.
#pragma once

#include <vector>

#include "runtime/reactor.h"
#include "runtime/socket_address.h"

namespace waybill::internal {

// Returns a non-blocking, close-on-exec socket with TCP_NODELAY and SO_REUSEADDR, or -1 and errno.
int OpenSocket(const SocketAddress& address);

// error is an errno value.
Status MakeSocketError(std::string_view operation, int error);

struct ConnectedSocket {
  int descriptor;  // The caller owns it.
  SocketAddress address;
};

// Returns the first connection that any of addresses accepts. The attempts start in that order and
// overlap, as in RFC 8305, so an address that drops packets only delays the next one.
Task<StatusOr<ConnectedSocket>> ConnectToAnyAddress(Reactor& reactor,
                                                    std::vector<SocketAddress> addresses);

}  // namespace waybill::internal
