#include "runtime/tcp_stream.h"

#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <cerrno>

#include "common/bytes.h"
#include "runtime/signal.h"

namespace waybill::internal {
namespace {

// An idle connection keeps at most this much memory for its send queue.
constexpr size_t kMaxIdleQueueCapacity = 4 * kKiB;
// Bounds how long one sender keeps the other connections waiting.
constexpr int kMaxReadsPerEvent = 4;

ErrorCode MakeErrorCode(int error) { return {error, boost::system::system_category()}; }

Status MakeSocketError(std::string_view operation, const ErrorCode& error) {
  return MakeError(StatusCode::kUnavailable, "cannot {}: {}", operation, error.message());
}

}  // namespace

ErrorCode OpenSocket(asio::basic_socket<Tcp, Executor>& socket, const Tcp& protocol) {
  // Asio cannot set close-on-exec when it opens a socket.
  const int descriptor = ::socket(protocol.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return MakeErrorCode(errno);
  ErrorCode error;
  if (socket.assign(protocol, descriptor, error)) close(descriptor);
  if (!error) error = socket.set_option(Tcp::no_delay(true), error);
  if (!error) error = socket.set_option(Tcp::socket::reuse_address(true), error);
  return error;
}

void TcpStream::AdoptSocket(const Tcp& protocol, int descriptor) {
  if (ErrorCode error; socket_.assign(protocol, descriptor, error)) {
    close(descriptor);
    return PostFailure(MakeSocketError("register the socket", error));
  }
  state_ = State::kOpen;
  ScheduleService();
}

void TcpStream::StartConnectTimer(Duration timeout) {
  Clock& clock = context_.clock;
  connect_timer_ = clock.StartTimer(clock.GetTime() + timeout, [self = shared_from_this()] {
    self->Fail(MakeSocketError("connect", asio::error::timed_out));
  });
}

void TcpStream::ConnectToEndpoints(std::vector<Tcp::endpoint> endpoints) {
  if (state_ != State::kConnecting) return;
  const Tcp::endpoint endpoint = endpoints.front();
  endpoints.erase(endpoints.begin());
  auto handle_result = context_.reactor.WrapHandler(
      [self = shared_from_this(), endpoints = std::move(endpoints)](const ErrorCode& error) {
        self->HandleConnectResult(error, endpoints);
      });
  if (const ErrorCode error = OpenSocket(socket_, endpoint.protocol())) {
    return asio::post(socket_.get_executor(), std::bind_front(std::move(handle_result), error));
  }
  socket_.async_connect(endpoint, std::move(handle_result));
}

void TcpStream::HandleConnectResult(const ErrorCode& error,
                                    std::vector<Tcp::endpoint> other_endpoints) {
  if (state_ != State::kConnecting) return;
  if (!error) {
    context_.clock.CancelTimer(connect_timer_);
    state_ = State::kOpen;
    return ScheduleService();
  }
  if (other_endpoints.empty()) return Fail(MakeSocketError("connect", error));
  ErrorCode ignored;
  std::ignore = socket_.close(ignored);
  ConnectToEndpoints(std::move(other_endpoints));
}

void TcpStream::PostFailure(Status cause) {
  // Not a deferred callback: a handler that reconnects at once must not starve other events.
  context_.clock.StartTimer(
      context_.clock.GetTime(),
      [self = shared_from_this(), cause = std::move(cause)] { self->Fail(cause); });
}

void TcpStream::SendBytes(std::string_view bytes) {
  if (state_ == State::kClosed) return;
  if (sent_byte_count_ > send_queue_.size() / 2) {
    send_queue_.erase(0, std::exchange(sent_byte_count_, 0));
  }
  send_queue_.append(bytes);
  ScheduleService();
}

void TcpStream::SetReadingEnabled(bool is_enabled) {
  is_reading_enabled_ = is_enabled;
  if (is_enabled && !is_waiting_to_read_) ScheduleService();
}

void TcpStream::Close() {
  handler_ = nullptr;
  if (state_ == State::kOpen && GetQueuedByteCount() > 0) WriteOnce();
  CloseSocket();
}

void TcpStream::ScheduleService() {
  if (state_ != State::kOpen || std::exchange(is_service_scheduled_, true)) return;
  context_.reactor.DeferCallback([self = shared_from_this()] { self->ServiceSocket(); });
}

// Writes first, so that re-arming the read wait does not delay a reply.
void TcpStream::ServiceSocket() {
  is_service_scheduled_ = false;
  if (GetQueuedByteCount() > 0 && !is_waiting_to_write_) FlushSendQueue();
  if (ShouldRead() && !is_waiting_to_read_) {
    WaitForSocket(Tcp::socket::wait_read, &TcpStream::is_waiting_to_read_);
  }
}

void TcpStream::WaitForSocket(Tcp::socket::wait_type type, bool TcpStream::* is_waiting) {
  this->*is_waiting = true;
  auto handle_readiness = [self = shared_from_this(), type, is_waiting](const ErrorCode& error) {
    (*self).*is_waiting = false;
    if (error) return self->Fail(MakeSocketError("wait for the socket", error));
    if (type == Tcp::socket::wait_read) self->ReadAvailableBytes();
    self->ScheduleService();
  };
  socket_.async_wait(type, context_.reactor.WrapHandler(std::move(handle_readiness)));
}

void TcpStream::FlushSendQueue() {
  if (const int error = WriteOnce(); error != 0 && error != EAGAIN) {
    ReadAvailableBytes();  // The peer may have sent its reason before it closed the stream.
    return Fail(MakeSocketError("send", MakeErrorCode(error)));
  }
  if (GetQueuedByteCount() > 0) {
    should_notify_drain_ = true;
    return WaitForSocket(Tcp::socket::wait_write, &TcpStream::is_waiting_to_write_);
  }
  sent_byte_count_ = 0;
  send_queue_.clear();
  if (send_queue_.capacity() > kMaxIdleQueueCapacity) send_queue_.shrink_to_fit();
  if (std::exchange(should_notify_drain_, false) && handler_ != nullptr) handler_->HandleDrain();
}

int TcpStream::WriteOnce() {
  const ssize_t size = send(socket_.native_handle(), send_queue_.data() + sent_byte_count_,
                            GetQueuedByteCount(), MSG_NOSIGNAL);
  if (size < 0) return errno;
  sent_byte_count_ += size;
  return 0;
}

void TcpStream::ReadAvailableBytes() {
  const std::span<char> buffer = context_.receive_buffer;
  for (int read_count = 0; read_count < kMaxReadsPerEvent && ShouldRead(); ++read_count) {
    const ssize_t size = recv(socket_.native_handle(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EAGAIN) return;
    if (size < 0) return Fail(MakeSocketError("receive", MakeErrorCode(errno)));
    // The peer may have closed only its own direction, so queued bytes are still written.
    if (size == 0) return NotifyClose(absl::UnavailableError("the peer closed the connection"));
    handler_->HandleData({buffer.data(), size_t(size)});
    if (size_t(size) < buffer.size()) return;
    RunReadyCoroutines();  // They may consume the bytes, or disable reading.
  }
}

void TcpStream::Fail(const Status& cause) {
  CloseSocket();
  NotifyClose(cause);
}

void TcpStream::NotifyClose(const Status& cause) {
  if (handler_ != nullptr) std::exchange(handler_, nullptr)->HandleClose(cause);
}

void TcpStream::CloseSocket() {
  if (state_ == State::kConnecting) context_.clock.CancelTimer(connect_timer_);
  state_ = State::kClosed;
  std::string().swap(send_queue_);
  sent_byte_count_ = 0;
  ErrorCode ignored;
  std::ignore = socket_.close(ignored);
}

}  // namespace waybill::internal
