// Internal to EventLoop.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "runtime/reactor.h"

namespace waybill::internal {

using Tcp = asio::ip::tcp;

// What the sockets of one event loop share.
struct TcpContext {
  Reactor& reactor;
  Clock& clock;
  // A socket is read only when it is ready, so an idle one needs no buffer of its own.
  std::span<char> receive_buffer;
};

// Opens a non-blocking, close-on-exec socket with TCP_NODELAY and SO_REUSEADDR.
ErrorCode OpenSocket(asio::basic_socket<Tcp, Executor>& socket, const Tcp& protocol);

// The state behind a Connection. Pending operations share it, so a callback may destroy the
// Connection.
class TcpStream : public std::enable_shared_from_this<TcpStream> {
 public:
  explicit TcpStream(TcpContext& context)
      : context_(context), socket_(context.reactor.GetExecutor()) {}

  // Takes ownership of an accepted socket.
  void AdoptSocket(const Tcp& protocol, int descriptor);
  // Fails the stream unless ConnectToEndpoints succeeds within timeout.
  void StartConnectTimer(Duration timeout);
  // Tries endpoints in order.
  void ConnectToEndpoints(std::vector<Tcp::endpoint> endpoints);
  // Delivers HandleClose from the event loop.
  void PostFailure(Status cause);

  void SetHandler(ConnectionHandler* handler) { handler_ = handler; }
  void SendBytes(std::string_view bytes);
  size_t GetQueuedByteCount() const { return send_queue_.size() - sent_byte_count_; }
  void SetReadingEnabled(bool is_enabled);
  void Close();

 private:
  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  void HandleConnectResult(const ErrorCode& error, std::vector<Tcp::endpoint> other_endpoints);
  void ScheduleService();
  void ServiceSocket();
  void FlushSendQueue();
  // Returns errno, or 0 if the socket took any bytes.
  int WriteOnce();
  void ReadAvailableBytes();
  bool ShouldRead() const { return state_ == State::kOpen && handler_ && is_reading_enabled_; }
  void WaitForSocket(Tcp::socket::wait_type type, bool TcpStream::* is_waiting);
  void Fail(const Status& cause);
  void NotifyClose(const Status& cause);
  void CloseSocket();

  TcpContext& context_;
  asio::basic_stream_socket<Tcp, Executor> socket_;
  ConnectionHandler* handler_ = nullptr;  // Null after the last callback.
  std::string send_queue_;
  size_t sent_byte_count_ = 0;  // The prefix of send_queue_ that the socket has taken.
  TimerId connect_timer_;
  State state_ = State::kConnecting;
  bool is_reading_enabled_ = true;
  bool is_service_scheduled_ = false;
  bool is_waiting_to_read_ = false;
  bool is_waiting_to_write_ = false;
  bool should_notify_drain_ = false;
};

}  // namespace waybill::internal
