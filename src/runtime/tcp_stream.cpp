#include "runtime/tcp_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "common/bytes.h"
#include "runtime/tcp_connector.h"

namespace waybill::internal {
namespace {

constexpr size_t kMaxSpareQueueCount = 64;
constexpr size_t kMaxSpareQueueCapacity = 32 * kKiB;
constexpr size_t kMinQueueCapacity = 2 * kKiB;
// Bounds how long one sender keeps the other connections waiting.
constexpr int kMaxReadsPerEvent = 4;

}  // namespace

struct TcpStream::ConnectAttempt {
  ~ConnectAttempt() { clock.CancelTimer(failure_timer); }

  Clock& clock;
  Callback on_connected;
  TimerId failure_timer;
  bool is_resolved = false;
  TaskScope task;
};

TcpStream::TcpStream(TcpContext& context, int descriptor)
    : EventSource(context.reactor), context_(context), state_(State::kOpen) {
  ResetDescriptor(descriptor);
  DeferWork();
}

TcpStream::TcpStream(TcpContext& context, const std::string& address, Callback on_connected)
    : EventSource(context.reactor),
      context_(context),
      state_(State::kConnecting),
      attempt_(std::make_unique<ConnectAttempt>(context.clock, std::move(on_connected))) {
  attempt_->task.Spawn(RunConnect(address));
}

TcpStream::~TcpStream() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
  if (state_ == State::kOpen && GetQueuedByteCount() > 0) WriteOnce();
}

Task<> TcpStream::RunConnect(std::string address) {
  Status status = co_await ResolveAndConnect(std::move(address));
  if (status.ok()) co_return;
  // Not deferred work: a handler that reconnects at once must not starve other events.
  attempt_->failure_timer = context_.clock.StartTimer(
      context_.clock.GetTime(), [this, cause = std::move(status)] { Fail(cause); });
}

Task<Status> TcpStream::ResolveAndConnect(std::string address) {
  CO_ASSIGN_OR_RETURN(const HostAndPort target, ParseAddress(address));
  CO_ASSIGN_OR_RETURN(auto addresses, co_await context_.resolver.ResolveTarget(target));
  attempt_->is_resolved = true;
  CO_ASSIGN_OR_RETURN(const ConnectedSocket connected,
                      co_await ConnectToAnyAddress(context_.reactor, std::move(addresses)));
  context_.resolver.PreferAddress(target, connected.address);
  ResetDescriptor(connected.descriptor);
  state_ = State::kOpen;
  DeferWork();
  if (attempt_->on_connected) attempt_->on_connected();
  co_return OkStatus();
}

std::string_view TcpStream::GetPendingStep() const {
  if (state_ != State::kConnecting) return {};
  return attempt_->is_resolved ? "the TCP handshake" : "the name lookup";
}

void TcpStream::SendBytes(std::string_view bytes) {
  if (state_ == State::kClosed) return;
  if (send_queue_.capacity() < kMinQueueCapacity) {
    if (std::vector<std::string>& spares = context_.spare_send_queues; spares.empty()) {
      send_queue_.reserve(kMinQueueCapacity);
    } else {
      send_queue_.swap(spares.back());
      spares.pop_back();
    }
  } else if (sent_byte_count_ > send_queue_.size() / 2) {
    send_queue_.erase(0, std::exchange(sent_byte_count_, 0));
  }
  send_queue_.append(bytes);
  DeferWork();
}

size_t TcpStream::GetUndeliveredByteCount() const {
  int kernel_byte_count = 0;
  if (state_ == State::kOpen) ioctl(GetDescriptor(), TIOCOUTQ, &kernel_byte_count);
  return GetQueuedByteCount() + kernel_byte_count;
}

uint64_t TcpStream::GetRetransmissionCount() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (state_ == State::kOpen) getsockopt(GetDescriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_total_retrans;
}

void TcpStream::SetResetOnClose(bool is_enabled) {
  const linger option{.l_onoff = int{is_enabled}, .l_linger = 0};
  setsockopt(GetDescriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

void TcpStream::SetReadingEnabled(bool is_enabled) {
  is_reading_enabled_ = is_enabled;
  DeferWork();
}

std::string TcpStream::GetPeerAddress() const {
  SocketAddress address{.size = sizeof address.storage};
  const bool is_connected =
      getpeername(GetDescriptor(), reinterpret_cast<sockaddr*>(&address.storage), &address.size) ==
      0;
  return is_connected ? FormatAddress(address) : "a disconnected peer";
}

std::string TcpStream::GetPeerHost() const {
  const std::string address = GetPeerAddress();
  const size_t port_offset = address.rfind(':');
  return port_offset == std::string::npos ? "" : address.substr(0, port_offset);
}

void TcpStream::HandleEvents(uint32_t events) {
  if (is_half_closed_ && (events & (EPOLLERR | EPOLLHUP)) != 0) {
    return Fail(MakeSocketError("send", ECONNRESET));
  }
  if (is_write_blocked_ && events != EPOLLIN) {
    is_write_blocked_ = false;
    DeferWork();
  }
  if (events != EPOLLOUT) ReadAvailableBytes();
}

// Writes the send queue, and updates the epoll registration.
void TcpStream::HandleDeferredWork() {
  if (state_ != State::kOpen) return;
  attempt_.reset();
  if (GetQueuedByteCount() > 0 && !is_write_blocked_) {
    if (const int error = WriteOnce(); error != 0 && error != EAGAIN) {
      // The peer may have sent its reason before it closed the stream.
      if (ReadAvailableBytes()) Fail(MakeSocketError("send", error));
      return;
    }
    is_write_blocked_ = GetQueuedByteCount() > 0;
    should_notify_drain_ |= is_write_blocked_;
  }
  const uint32_t interest = (ShouldRead() ? EPOLLIN : 0U) | (is_write_blocked_ ? EPOLLOUT : 0U) |
                            (is_half_closed_ ? EPOLLERR : 0U);
  if (const int error = SetInterest(interest)) return Fail(MakeSocketError("poll", error));
  if (is_write_blocked_) return;
  ReleaseSendQueue();
  if (std::exchange(should_notify_drain_, false) && handler_ != nullptr) handler_->HandleDrain();
}

int TcpStream::WriteOnce() {
  const ssize_t size = send(GetDescriptor(), send_queue_.data() + sent_byte_count_,
                            GetQueuedByteCount(), MSG_NOSIGNAL);
  if (size < 0) return errno;
  sent_byte_count_ += size;
  return 0;
}

void TcpStream::ReleaseSendQueue() {
  std::string queue;
  queue.swap(send_queue_);
  sent_byte_count_ = 0;
  if (queue.capacity() >= kMinQueueCapacity && queue.capacity() <= kMaxSpareQueueCapacity &&
      context_.spare_send_queues.size() < kMaxSpareQueueCount) {
    queue.clear();
    context_.spare_send_queues.push_back(std::move(queue));
  }
}

bool TcpStream::ReadAvailableBytes() {
  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  for (int read_count = 0; read_count < kMaxReadsPerEvent && !is_destroyed && ShouldRead();
       ++read_count) {
    const std::span<char> buffer = context_.receive_buffer.first(std::min(
        context_.receive_buffer.size(), skipped_size_ > 0 ? skipped_size_ : max_read_size_));
    const ssize_t size =
        recv(GetDescriptor(), buffer.data(), buffer.size(), skipped_size_ > 0 ? MSG_TRUNC : 0);
    if (size > 0) {
      skipped_size_ -= std::min<size_t>(skipped_size_, size);
      handler_->HandleData({buffer.data(), size_t(size)});
    } else if (size == 0) {
      DeferWork();  // The peer may have closed only its own direction, so writing continues.
      is_half_closed_ = handler_->HandleEndOfInput();
      if (!is_half_closed_) NotifyClose(absl::UnavailableError("the peer closed the connection"));
    } else if (errno != EAGAIN) {
      Fail(MakeSocketError("receive", errno));
    }
    if (size < std::ssize(buffer)) break;
    RunReadyCoroutines();  // They may consume the bytes, or disable reading.
  }
  if (!is_destroyed) is_destroyed_ = nullptr;
  return !is_destroyed;
}

void TcpStream::Fail(const Status& cause) {
  state_ = State::kClosed;
  attempt_.reset();
  ReleaseSendQueue();
  ResetDescriptor();
  NotifyClose(cause);
}

void TcpStream::NotifyClose(const Status& cause) {
  if (handler_ != nullptr) std::exchange(handler_, nullptr)->HandleClose(cause);
}

}  // namespace waybill::internal
