// Internal to EventLoop.
#pragma once

#include <memory>
#include <vector>

#include "runtime/tcp_network.h"

namespace waybill::internal {

// Moves the system calls of accepted connections to other threads. Their handlers still run on the
// event loop. Such a connection also counts as queued the bytes that its thread has yet to take,
// and after reading is disabled it still delivers what its thread has already read.
class ThreadedNetwork final : public Network {
 public:
  ThreadedNetwork(Reactor& reactor, TcpNetwork& network, size_t thread_count);
  ~ThreadedNetwork() override;

  std::unique_ptr<Connection> Connect(const std::string& address) override {
    return network_.Connect(address);
  }
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override;

 private:
  class NetworkThread;

  TcpNetwork& network_;
  std::vector<std::unique_ptr<NetworkThread>> threads_;
};

}  // namespace waybill::internal
