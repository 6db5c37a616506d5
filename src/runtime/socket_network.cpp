#include "runtime/socket_network.h"

namespace waybill::internal {
namespace {

class TlsNetwork final : public Network {
 public:
  TlsNetwork(SocketNetwork& sockets, std::shared_ptr<TlsContext> tls)
      : sockets_(sockets), tls_(std::move(tls)) {}

  std::unique_ptr<Connection> Connect(const std::string& address) override {
    return sockets_.OpenConnection(address, tls_.get());
  }
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override {
    return sockets_.OpenListener(address, tls_, std::move(on_accept));
  }
  std::unique_ptr<Network> CreateTlsNetwork(std::shared_ptr<TlsContext> tls) override {
    return sockets_.CreateTlsNetwork(std::move(tls));
  }

 private:
  SocketNetwork& sockets_;
  const std::shared_ptr<TlsContext> tls_;
};

}  // namespace

std::unique_ptr<Network> SocketNetwork::CreateTlsNetwork(std::shared_ptr<TlsContext> tls) {
  return std::make_unique<TlsNetwork>(*this, std::move(tls));
}

}  // namespace waybill::internal
