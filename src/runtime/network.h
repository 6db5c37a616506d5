// Ordered byte streams. Only the event loop thread may call these methods.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"
#include "runtime/clock.h"

namespace waybill {

class TlsContext;

// Callbacks run on the event loop, never from within a Connection or Network method, and may
// destroy the connection.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // bytes is valid only during the call.
  virtual void HandleData(std::string_view bytes) = 0;
  // The last callback: connecting failed, the peer closed the stream, or the stream broke.
  virtual void HandleClose(const Status& cause) = 0;
  // The peer sends no more, but may still read. Returns whether the stream stays open for sending;
  // otherwise HandleClose follows at once. It must not destroy the connection.
  virtual bool HandleEndOfInput() { return false; }
  // The send queue became empty after a write that the socket could not take at once.
  virtual void HandleDrain() {}
  // A TLS handshake has advanced, so the peer has not been silent although no data has arrived.
  virtual void HandleHandshakeProgress() {}
};

// Destruction closes the stream after one last non-blocking write, and stops the callbacks.
class Connection {
 public:
  virtual ~Connection() = default;

  // Must be called before control returns to the event loop. handler must outlive the connection.
  virtual void SetHandler(ConnectionHandler* handler) = 0;
  // Copies bytes to the send queue, which is written once the current event has been handled.
  virtual void SendBytes(std::string_view bytes) = 0;
  // Callers use it to bound the send queue.
  virtual size_t GetQueuedByteCount() const = 0;
  // The send queue, and what the kernel has taken from it but the peer has not acknowledged. The
  // kernel takes megabytes at once, so only this shows the progress over a slow link.
  virtual size_t GetUndeliveredByteCount() const { return GetQueuedByteCount(); }
  // The segments that this end has sent again.
  virtual uint64_t GetRetransmissionCount() const { return 0; }
  // While enabled, destruction or the death of the process resets the stream instead of ending it.
  virtual void SetResetOnClose(bool /*is_enabled*/) {}
  // While disabled, neither HandleData nor an end of stream is delivered.
  virtual void SetReadingEnabled(bool is_enabled) = 0;
  // The next count bytes may reach HandleData with other values, which saves their copy.
  virtual void SkipBytes(size_t /*count*/) {}
  // Bounds later reads from the socket, so that what a handler does not want yet stays there.
  virtual void SetMaxReadSize(size_t /*size*/) {}
  // The peer's IP address, or empty if it is unknown. It may make a system call.
  virtual std::string GetPeerHost() const { return {}; }
  // With TLS, whether the peer's certificate has kAdminRoleName. Valid once data has arrived.
  virtual bool HasAdminRights() const { return true; }
  // With TLS, computes the handshake on the one low-priority thread that all such streams share.
  virtual void LowerHandshakePriority() {}
  // For messages: the step of connecting that is in progress, or empty once it is connected.
  virtual std::string_view GetPendingStep() const { return {}; }
};

// Destruction stops accepting.
class Listener {
 public:
  virtual ~Listener() = default;

  // A hint to accept about two connections in each interval. Other clients get no answer, and their
  // kernels retry. Zero accepts all.
  virtual void SetAcceptInterval(Duration /*interval*/) {}
};

// An address is "HOST:PORT". An IPv6 host is written in brackets: "[::1]:7000".
class Network {
 public:
  using AcceptCallback = absl::AnyInvocable<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  // Returns at once. Bytes sent before the stream is established are queued.
  virtual std::unique_ptr<Connection> Connect(const std::string& address) = 0;
  virtual StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                     AcceptCallback on_accept) = 0;
  // Returns a network over the same sockets whose streams use tls. A simulated one returns null.
  virtual std::unique_ptr<Network> CreateTlsNetwork(std::shared_ptr<TlsContext> /*tls*/) {
    return nullptr;
  }
};

}  // namespace waybill
