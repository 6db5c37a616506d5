// Internal to EventLoop.
#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/tcp_stream.h"

namespace waybill::internal {

// An IPv6 host is written in brackets: "[::1]:7000".
class TcpNetwork final : public Network {
 public:
  TcpNetwork(Reactor& reactor, Clock& clock);

  std::unique_ptr<Connection> Connect(const std::string& address) override;
  // Blocks while it resolves a host name.
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override;

 private:
  std::unique_ptr<char[]> receive_buffer_;
  TcpContext context_;
};

}  // namespace waybill::internal
