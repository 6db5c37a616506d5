// Internal to EventLoop.
#pragma once

#include <memory>
#include <string>

#include "runtime/tcp_stream.h"

namespace waybill {
class TlsContext;
}

namespace waybill::internal {

class TlsSession;

// TLS over a TcpStream. The bytes that one event sends share a record, and the handshake computes
// on worker threads. A failure of TLS itself closes the stream with kFailedPrecondition.
class TlsStream final : public Connection, private ConnectionHandler, private EventSource {
 public:
  // Takes ownership of an accepted socket.
  TlsStream(TcpContext& context, TlsContext& tls, int descriptor);
  // Starts connecting to address.
  TlsStream(TcpContext& context, TlsContext& tls, const std::string& address);
  ~TlsStream() override;

  void SetHandler(ConnectionHandler* handler) override { handler_ = handler; }
  void SendBytes(std::string_view bytes) override;
  size_t GetQueuedByteCount() const override {
    return plaintext_queue_.size() + socket_.GetQueuedByteCount();
  }
  size_t GetUndeliveredByteCount() const override {
    return plaintext_queue_.size() + socket_.GetUndeliveredByteCount();
  }
  uint64_t GetRetransmissionCount() const override { return socket_.GetRetransmissionCount(); }
  void SetResetOnClose(bool is_enabled) override {
    should_reset_on_close_ = is_enabled;
    socket_.SetResetOnClose(is_enabled);
  }
  void SetReadingEnabled(bool is_enabled) override;
  std::string_view GetPendingStep() const override { return socket_.GetPendingStep(); }
  void SetMaxReadSize(size_t size) override { socket_.SetMaxReadSize(size); }
  std::string GetPeerHost() const override { return socket_.GetPeerHost(); }
  bool HasAdminRights() const override { return has_admin_rights_; }
  void LowerHandshakePriority() override;

 private:
  enum class State : uint8_t {
    kHandshaking,
    kRefusing,  // A server discards input until the client has read the refusal and closes.
    kOpen,
    kFailed,
  };
  struct Handshake;

  void HandleData(std::string_view bytes) override;
  void HandleClose(const Status& cause) override;
  bool HandleEndOfInput() override;
  void HandleDrain() override;
  void HandleEvents(uint32_t /*events*/) override {}
  void HandleDeferredWork() override;

  void BeginHandshake(TlsContext& tls, std::string server_host);
  void ScheduleFailure(Status cause, Duration delay);
  void StartHandshakeStep(std::string_view input);
  void FinishHandshakeStep();
  void FailHandshake(const Status& cause);
  void EndHandshake();
  void ScheduleTrustCheck();

  void EncryptBytes(std::string_view plaintext);
  void EncryptQueue();
  void DeliverPlaintext(std::string_view ciphertext);
  void UpdateSocketReading();
  void Fail(const Status& cause);

  // Every message touches these.
  ConnectionHandler* handler_ = nullptr;  // Null after the last callback.
  std::unique_ptr<TlsSession> session_;   // Set once the handshake is complete.
  std::string plaintext_queue_;
  State state_ = State::kHandshaking;
  bool is_reading_enabled_ = true;
  bool is_half_closed_ = false;  // The handler has accepted the end of input.
  bool has_admin_rights_ = false;
  bool should_reset_on_close_ = false;
  bool has_early_input_ = false;  // In early_input_ or in the session.
  Status close_cause_;            // To deliver after the plaintext that precedes it.
  TcpContext& context_;
  TcpStream socket_;

  std::shared_ptr<Handshake> handshake_;  // Set while handshaking or refusing.
  TimerId trust_timer_;
  std::string early_input_;  // What arrived with the end of the handshake.
};

}  // namespace waybill::internal
