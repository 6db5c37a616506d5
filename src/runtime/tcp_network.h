// Internal to EventLoop.
#pragma once

#include <memory>
#include <string>

#include "runtime/socket_network.h"
#include "runtime/tcp_stream.h"
#include "runtime/thread_pool.h"

namespace waybill::internal {

class TcpNetwork final : public SocketNetwork {
 public:
  explicit TcpNetwork(Reactor& reactor);

  std::unique_ptr<Connection> OpenConnection(const std::string& address, TlsContext* tls) override;
  // Blocks while it resolves a host name.
  StatusOr<std::unique_ptr<Listener>> OpenListener(const std::string& address,
                                                   std::shared_ptr<TlsContext> tls,
                                                   AcceptCallback on_accept) override;

  // The two steps of OpenListener. on_accept owns the descriptor, until it passes it to
  // AdoptSocket.
  using SocketCallback = absl::AnyInvocable<void(int descriptor)>;
  StatusOr<std::unique_ptr<Listener>> ListenForSockets(const std::string& address,
                                                       SocketCallback on_accept);
  std::unique_ptr<Connection> AdoptSocket(int descriptor, TlsContext* tls);

 private:
  std::unique_ptr<char[]> receive_buffer_;
  // For name lookups and handshakes. Its own pool, so that a slow name server delays no disk job.
  ThreadPool helper_threads_;
  TcpContext context_;
};

}  // namespace waybill::internal
