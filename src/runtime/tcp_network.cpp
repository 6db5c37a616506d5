#include "runtime/tcp_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <system_error>

#include "common/bytes.h"
#include "common/log.h"
#include "runtime/tcp_connector.h"
#include "runtime/tls_stream.h"

namespace waybill::internal {
namespace {

constexpr size_t kReceiveBufferSize = 256 * kKiB;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr int kMaxAcceptsPerEvent = 32;
constexpr int kKeepaliveIdleSeconds = 120;

class TcpListener final : public Listener, private EventSource {
 public:
  TcpListener(TcpContext& context, uint16_t port, TcpNetwork::SocketCallback on_accept)
      : EventSource(context.reactor),
        context_(context),
        port_(port),
        on_accept_(std::make_shared<TcpNetwork::SocketCallback>(std::move(on_accept))) {}
  ~TcpListener() override { context_.clock.CancelTimer(retry_timer_); }

  // Returns errno, or 0.
  int StartListening(const SocketAddress& address) {
    ResetDescriptor(OpenSocket(address));
    const int descriptor = GetDescriptor();
    constexpr int kEnabled = 1;
    // Accepted sockets inherit the options. Keepalives free those whose peer has vanished.
    if (descriptor < 0 || bind(descriptor, address.GetData(), address.size) != 0 ||
        setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &kEnabled, sizeof kEnabled) != 0 ||
        setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &kKeepaliveIdleSeconds,
                   sizeof kKeepaliveIdleSeconds) != 0 ||
        listen(descriptor, SOMAXCONN) != 0) {
      return errno;
    }
    return SetInterest(EPOLLIN);
  }

  // In a long backlog, every client would time out before its turn.
  void SetAcceptInterval(Duration interval) override {
    accept_interval_ = interval;
    listen(GetDescriptor(), interval > Duration() ? 1 : SOMAXCONN);
  }

 private:
  void HandleEvents(uint32_t /*events*/) override {
    const auto on_accept = on_accept_;
    for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
      const int descriptor =
          accept4(GetDescriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor < 0 && errno == EAGAIN) {
        if (accept_interval_ > Duration()) PauseAccepts(accept_interval_);
        return;
      }
      if (descriptor < 0 && errno == ECONNABORTED) continue;
      if (descriptor < 0) return ScheduleRetry(errno);
      is_failing_ = false;
      (*on_accept)(descriptor);
      if (on_accept.use_count() == 1) return;  // The callback has destroyed the listener.
    }
  }

  // After EMFILE the socket stays readable, so waiting on it would spin.
  void ScheduleRetry(int error) {
    if (!std::exchange(is_failing_, true)) {
      LogWarning("cannot accept connections",
                 {{"port", port_}, {"error", std::generic_category().message(error)}});
    }
    PauseAccepts(kAcceptRetryDelay);
  }

  void PauseAccepts(Duration duration) {
    SetInterest(0);
    retry_timer_ = context_.clock.StartTimer(context_.clock.GetTime() + duration, [this] {
      if (const int poll_error = SetInterest(EPOLLIN)) ScheduleRetry(poll_error);
    });
  }

  TcpContext& context_;
  const uint16_t port_;
  const std::shared_ptr<TcpNetwork::SocketCallback> on_accept_;
  TimerId retry_timer_;
  Duration accept_interval_{};
  bool is_failing_ = false;
};

}  // namespace

TcpNetwork::TcpNetwork(Reactor& reactor)
    : receive_buffer_(std::make_unique_for_overwrite<char[]>(kReceiveBufferSize)),
      // Several threads at the low priority would together weigh as much as an event loop.
      helper_threads_(reactor, /*max_background_thread_count=*/1),
      context_{.reactor = reactor,
               .clock = reactor.GetClock(),
               .helper_threads = helper_threads_,
               .receive_buffer = {receive_buffer_.get(), kReceiveBufferSize}} {}

std::unique_ptr<Connection> TcpNetwork::OpenConnection(const std::string& address,
                                                       TlsContext* tls) {
  if (tls != nullptr) return std::make_unique<TlsStream>(context_, *tls, address);
  return std::make_unique<TcpStream>(context_, address);
}

StatusOr<std::unique_ptr<Listener>> TcpNetwork::OpenListener(const std::string& address,
                                                             std::shared_ptr<TlsContext> tls,
                                                             AcceptCallback on_accept) {
  return ListenForSockets(
      address, [this, tls = std::move(tls), on_accept = std::move(on_accept)](
                   int descriptor) mutable { on_accept(AdoptSocket(descriptor, tls.get())); });
}

std::unique_ptr<Connection> TcpNetwork::AdoptSocket(int descriptor, TlsContext* tls) {
  if (tls != nullptr) return std::make_unique<TlsStream>(context_, *tls, descriptor);
  return std::make_unique<TcpStream>(context_, descriptor);
}

StatusOr<std::unique_ptr<Listener>> TcpNetwork::ListenForSockets(const std::string& address,
                                                                 SocketCallback on_accept) {
  const auto make_error = [&](std::string_view cause) {
    return MakeError(StatusCode::kUnavailable, "cannot listen on {}: {}", address, cause);
  };
  ASSIGN_OR_RETURN(const HostAndPort target, ParseAddress(address));
  const auto addresses = ResolveAddress(target);
  if (!addresses.ok()) return make_error(GetMessage(addresses.status()));
  auto listener = std::make_unique<TcpListener>(context_, target.port, std::move(on_accept));
  if (const int error = listener->StartListening(addresses->front())) {
    return make_error(std::generic_category().message(error));
  }
  return listener;
}

}  // namespace waybill::internal
