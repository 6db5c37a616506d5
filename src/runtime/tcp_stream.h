// Internal to EventLoop.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/host_resolver.h"
#include "runtime/network.h"
#include "runtime/reactor.h"
#include "runtime/socket_address.h"
#include "runtime/worker_pool.h"

namespace waybill::internal {

// What the sockets of one event loop share. An idle socket has no buffer of its own.
struct TcpContext {
  Reactor& reactor;
  Clock& clock;
  WorkerPool& helper_threads;
  HostResolver resolver{clock, helper_threads};
  std::span<char> receive_buffer;
  // Empty send queues. The last one was used most recently, so it is likely to be in a CPU cache.
  std::vector<std::string> spare_send_queues;
  // For TlsStream.
  std::vector<char> plaintext_buffer;
  size_t tls_handshake_count = 0;
};

class TcpStream final : public Connection, private EventSource {
 public:
  // Takes ownership of an accepted socket.
  TcpStream(TcpContext& context, int descriptor);
  // Starts connecting to address. on_connected must not destroy the stream.
  TcpStream(TcpContext& context, const std::string& address, Callback on_connected = nullptr);
  ~TcpStream() override;

  void SetHandler(ConnectionHandler* handler) override { handler_ = handler; }
  void SendBytes(std::string_view bytes) override;
  size_t GetQueuedByteCount() const override { return send_queue_.size() - sent_byte_count_; }
  size_t GetUndeliveredByteCount() const override;
  uint64_t GetRetransmissionCount() const override;
  void SetResetOnClose(bool is_enabled) override;
  void SetReadingEnabled(bool is_enabled) override;
  void SkipBytes(size_t count) override { skipped_size_ = count; }
  void SetMaxReadSize(size_t size) override { max_read_size_ = size; }
  std::string GetPeerHost() const override;
  std::string_view GetPendingStep() const override;

  // For messages.
  std::string GetPeerAddress() const;

 private:
  enum class State : uint8_t { kConnecting, kOpen, kClosed };
  struct ConnectAttempt;

  void HandleEvents(uint32_t events) override;
  void HandleDeferredWork() override;

  // Reports a failure from a timer, and so never runs a handler's callback itself.
  Task<> RunConnect(std::string address);
  Task<Status> ResolveAndConnect(std::string address);

  // Returns errno, or 0 if the socket took any bytes.
  int WriteOnce();
  void ReleaseSendQueue();
  // Returns false if the stream was destroyed.
  bool ReadAvailableBytes();
  bool ShouldRead() const {
    return state_ == State::kOpen && handler_ && is_reading_enabled_ && !is_half_closed_;
  }
  void Fail(const Status& cause);
  void NotifyClose(const Status& cause);

  TcpContext& context_;
  ConnectionHandler* handler_ = nullptr;  // Null after the last callback.
  bool* is_destroyed_ = nullptr;          // Set while ReadAvailableBytes runs.
  std::string send_queue_;
  size_t sent_byte_count_ = 0;  // The prefix of send_queue_ that the socket has taken.
  size_t max_read_size_ = SIZE_MAX;
  size_t skipped_size_ = 0;
  State state_;
  bool is_reading_enabled_ = true;
  bool is_half_closed_ = false;  // The handler has accepted the end of input.
  bool is_write_blocked_ = false;
  bool should_notify_drain_ = false;
  std::unique_ptr<ConnectAttempt> attempt_;  // Set while state_ is kConnecting.
};

}  // namespace waybill::internal
