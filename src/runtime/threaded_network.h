// Internal to EventLoop.
#pragma once

#include <memory>
#include <vector>

#include "runtime/tcp_network.h"

namespace waybill::internal {

// Moves the system calls and the TLS of accepted connections to other threads. Their handlers still
// run on the event loop. Such a connection also counts as queued the bytes that its thread has yet
// to take, and after reading is disabled it still delivers what its thread has already read.
class ThreadedNetwork final : public SocketNetwork {
 public:
  ThreadedNetwork(Reactor& reactor, TcpNetwork& network, size_t thread_count);
  ~ThreadedNetwork() override;

  std::unique_ptr<Connection> OpenConnection(const std::string& address, TlsContext* tls) override {
    return network_.OpenConnection(address, tls);
  }
  StatusOr<std::unique_ptr<Listener>> OpenListener(const std::string& address,
                                                   std::shared_ptr<TlsContext> tls,
                                                   AcceptCallback on_accept) override;

 private:
  class NetworkThread;

  TcpNetwork& network_;
  // Of every listener so far, because a message to a thread may outlive its listener.
  std::vector<std::shared_ptr<TlsContext>> tls_contexts_;
  std::vector<std::unique_ptr<NetworkThread>> threads_;
};

}  // namespace waybill::internal
