// Internal to EventLoop.
#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/tcp_stream.h"
#include "runtime/thread_pool.h"

namespace waybill::internal {

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(Reactor& reactor);

  std::unique_ptr<Connection> Connect(const std::string& address) override;
  // Blocks while it resolves a host name.
  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback on_accept) override;

  // The two steps of Listen. on_accept owns the descriptor, until it passes it to AdoptSocket.
  using SocketCallback = absl::AnyInvocable<void(int descriptor)>;
  StatusOr<std::unique_ptr<Listener>> ListenForSockets(const std::string& address,
                                                       SocketCallback on_accept);
  std::unique_ptr<Connection> AdoptSocket(int descriptor);

 private:
  std::unique_ptr<char[]> receive_buffer_;
  ThreadPool resolver_threads_;  // Its own pool, so that a slow name server delays no disk job.
  TcpContext context_;
};

}  // namespace waybill::internal
