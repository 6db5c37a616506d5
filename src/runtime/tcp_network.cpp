#include "runtime/tcp_network.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <cerrno>
#include <charconv>

#include "common/bytes.h"

namespace waybill::internal {
namespace {

using Resolver = asio::ip::basic_resolver<Tcp, Executor>;

constexpr size_t kReceiveBufferSize = 256 * kKiB;
constexpr Duration kConnectTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr int kMaxAcceptsPerEvent = 32;
constexpr int kKeepaliveIdleSeconds = 120;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

StatusOr<HostAndPort> ParseAddress(std::string_view address) {
  if (const size_t colon = address.rfind(':'); colon != std::string_view::npos) {
    std::string_view host = address.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(address.begin() + colon + 1, address.end(), port);
    if (!host.empty() && error == std::errc() && end == address.end()) {
      return HostAndPort{std::string(host), port};
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "address \"{}\" is not HOST:PORT", address);
}

class TcpConnection final : public Connection {
 public:
  explicit TcpConnection(TcpContext& context)
      : context_(context), stream_(std::make_shared<TcpStream>(context)) {}
  ~TcpConnection() override { stream_->Close(); }

  void AdoptSocket(const Tcp& protocol, int descriptor) {
    stream_->AdoptSocket(protocol, descriptor);
  }

  void StartConnecting(const std::string& address) {
    const StatusOr<HostAndPort> target = ParseAddress(address);
    if (!target.ok()) return stream_->PostFailure(target.status());
    stream_->StartConnectTimer(kConnectTimeout);
    ErrorCode error;
    const asio::ip::address ip_address = asio::ip::make_address(target->host, error);
    error ? StartResolving(*target) : stream_->ConnectToEndpoints({{ip_address, target->port}});
  }

  void SetHandler(ConnectionHandler* handler) override { stream_->SetHandler(handler); }
  void SendBytes(std::string_view bytes) override { stream_->SendBytes(bytes); }
  size_t GetQueuedByteCount() const override { return stream_->GetQueuedByteCount(); }
  void SetReadingEnabled(bool is_enabled) override { stream_->SetReadingEnabled(is_enabled); }

 private:
  void StartResolving(const HostAndPort& target) {
    auto handle_results = [stream = stream_, host = target.host](
                              const ErrorCode& error, const Resolver::results_type& results) {
      if (!error) return stream->ConnectToEndpoints({results.begin(), results.end()});
      stream->PostFailure(
          MakeError(StatusCode::kUnavailable, "cannot resolve {}: {}", host, error.message()));
    };
    resolver_ = std::make_unique<Resolver>(context_.reactor.GetExecutor());
    resolver_->async_resolve(target.host, std::to_string(target.port), Resolver::numeric_service,
                             context_.reactor.WrapHandler(std::move(handle_results)));
  }

  TcpContext& context_;
  std::shared_ptr<TcpStream> stream_;
  std::unique_ptr<Resolver> resolver_;  // Destruction cancels a lookup that is still queued.
};

// The state behind a Listener. Pending operations share it, so on_accept may destroy the Listener.
class TcpAcceptor : public std::enable_shared_from_this<TcpAcceptor> {
 public:
  TcpAcceptor(TcpContext& context, Tcp::endpoint endpoint, Network::AcceptCallback on_accept)
      : context_(context),
        socket_(context.reactor.GetExecutor()),
        endpoint_(std::move(endpoint)),
        on_accept_(std::move(on_accept)) {}

  ErrorCode StartListening() {
    ErrorCode error = OpenSocket(socket_, endpoint_.protocol());
    if (error || socket_.bind(endpoint_, error)) return error;
    // Accepted sockets inherit the options. Keepalives free those whose peer has vanished.
    if (socket_.set_option(Tcp::socket::keep_alive(true), error)) return error;
    if (setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &kKeepaliveIdleSeconds,
                   sizeof kKeepaliveIdleSeconds) != 0 ||
        listen(socket_.native_handle(), SOMAXCONN) != 0) {
      return {errno, boost::system::system_category()};
    }
    WaitForConnections();
    return {};
  }

  void Close() {
    context_.clock.CancelTimer(retry_timer_);
    ErrorCode ignored;
    std::ignore = socket_.close(ignored);
  }

 private:
  void WaitForConnections() {
    if (!socket_.is_open()) return;
    socket_.async_wait(Tcp::socket::wait_read,
                       context_.reactor.WrapHandler([self = shared_from_this()](const ErrorCode&) {
                         self->AcceptConnections();
                       }));
  }

  void AcceptConnections() {
    for (int count = 0; count < kMaxAcceptsPerEvent && socket_.is_open(); ++count) {
      const int descriptor =
          accept4(socket_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (descriptor < 0 && errno == EAGAIN) break;
      if (descriptor < 0 && errno == ECONNABORTED) continue;
      if (descriptor < 0) return ScheduleRetry(errno);
      is_failing_ = false;
      auto connection = std::make_unique<TcpConnection>(context_);
      connection->AdoptSocket(endpoint_.protocol(), descriptor);
      on_accept_(std::move(connection));
    }
    WaitForConnections();
  }

  // After EMFILE the socket stays readable, so waiting on it would spin.
  void ScheduleRetry(int error) {
    if (!std::exchange(is_failing_, true)) {
      spdlog::warn("cannot accept connections on port {}: {}", endpoint_.port(),
                   std::generic_category().message(error));
    }
    retry_timer_ =
        context_.clock.StartTimer(context_.clock.GetTime() + kAcceptRetryDelay,
                                  [self = shared_from_this()] { self->AcceptConnections(); });
  }

  TcpContext& context_;
  asio::basic_stream_socket<Tcp, Executor> socket_;
  const Tcp::endpoint endpoint_;
  Network::AcceptCallback on_accept_;
  TimerId retry_timer_;
  bool is_failing_ = false;
};

class TcpListener final : public Listener {
 public:
  explicit TcpListener(std::shared_ptr<TcpAcceptor> acceptor) : acceptor_(std::move(acceptor)) {}
  ~TcpListener() override { acceptor_->Close(); }

 private:
  std::shared_ptr<TcpAcceptor> acceptor_;
};

}  // namespace

TcpNetwork::TcpNetwork(Reactor& reactor, Clock& clock)
    : receive_buffer_(std::make_unique_for_overwrite<char[]>(kReceiveBufferSize)),
      context_{reactor, clock, {receive_buffer_.get(), kReceiveBufferSize}} {}

std::unique_ptr<Connection> TcpNetwork::Connect(const std::string& address) {
  auto connection = std::make_unique<TcpConnection>(context_);
  connection->StartConnecting(address);
  return connection;
}

StatusOr<std::unique_ptr<Listener>> TcpNetwork::Listen(const std::string& address,
                                                       AcceptCallback on_accept) {
  ASSIGN_OR_RETURN(const HostAndPort target, ParseAddress(address));
  ErrorCode error;
  const Resolver::results_type results =
      Resolver(context_.reactor.GetExecutor())
          .resolve(target.host, std::to_string(target.port), Resolver::numeric_service, error);
  if (!error) {
    auto acceptor = std::make_shared<TcpAcceptor>(context_, *results.begin(), std::move(on_accept));
    error = acceptor->StartListening();
    if (!error) return std::make_unique<TcpListener>(std::move(acceptor));
  }
  return MakeError(StatusCode::kUnavailable, "cannot listen on {}: {}", address, error.message());
}

}  // namespace waybill::internal
