// Internal to EventLoop.
#pragma once

#include "runtime/network.h"

namespace waybill::internal {

// A network of real sockets, any of which may use TLS. A null tls means plaintext.
class SocketNetwork : public Network {
 public:
  virtual std::unique_ptr<Connection> OpenConnection(const std::string& address,
                                                     TlsContext* tls) = 0;
  virtual StatusOr<std::unique_ptr<Listener>> OpenListener(const std::string& address,
                                                           std::shared_ptr<TlsContext> tls,
                                                           AcceptCallback on_accept) = 0;

  std::unique_ptr<Connection> Connect(const std::string& address) final {
    return OpenConnection(address, nullptr);
  }
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) final {
    return OpenListener(address, nullptr, std::move(on_accept));
  }
  std::unique_ptr<Network> CreateTlsNetwork(std::shared_ptr<TlsContext> tls) final;
};

}  // namespace waybill::internal
