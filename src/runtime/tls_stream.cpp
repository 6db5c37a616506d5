#include "runtime/tls_stream.h"

#include <poll.h>

#include <atomic>
#include <optional>

#include "runtime/tls_session.h"

namespace waybill::internal {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kRefusalTimeout = 2s;
constexpr Duration kTrustCheckInterval = 2s;
// Of one event loop. A peer that has not authenticated holds no more memory than these.
constexpr size_t kMaxHandshakeCount = 4096;
constexpr size_t kMinQueueCapacity = 2 * kKiB;
constexpr char kHandshakeRecordType = 22;

std::string FormatPlaintextRefusal() {
  constexpr std::string_view kBody =
      R"({"error":{"code":"tls_required","message":"this port uses TLS; )"
      R"(use https:// instead of http://","retryable":false}})";
  return fmt::format(
      "HTTP/1.1 400 Bad Request\r\nContent-Type: application/json\r\nConnection: close\r\n"
      "Content-Length: {}\r\n\r\n{}",
      kBody.size(), kBody);
}

bool HasPeerClosed(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

// While a step runs, its worker owns session, input, output and result.
struct TlsStream::Handshake {
  void RunStep() {
    if (is_ended) return;
    // Under overload most clients have left by now, and their key exchanges would starve the rest.
    // Once is_ended, the descriptor may be another's, but the result is then unused.
    if (session == nullptr && server_host.empty() && HasPeerClosed(accepted_descriptor)) {
      result = absl::UnavailableError("the peer closed the connection before the TLS handshake");
      return;
    }
    if (session == nullptr) session = std::make_unique<TlsSession>(*tls, server_host);
    std::string_view remaining = input;
    result = session->AdvanceHandshake(remaining, [this](auto bytes) { output.append(bytes); });
    input.erase(0, input.size() - remaining.size());
  }

  std::shared_ptr<TlsContext> tls;
  std::string server_host;       // Empty in a server.
  int accepted_descriptor = -1;  // Only in a server.
  Lane lane = Lane::kCompute;
  TimerId failure_timer;
  bool has_started = false;
  bool is_step_running = false;
  std::atomic<bool> is_ended = false;  // The stream may have been destroyed.

  std::unique_ptr<TlsSession> session;
  std::string input;
  std::string output;
  StatusOr<bool> result;
};

TlsStream::TlsStream(TcpContext& context, TlsContext& tls, int descriptor)
    : EventSource(context.reactor), context_(context), socket_(context, descriptor) {
  BeginHandshake(tls, "");
  handshake_->accepted_descriptor = descriptor;
  if (context_.tls_handshake_count <= kMaxHandshakeCount) return;
  state_ = State::kRefusing;
  ScheduleFailure(absl::UnavailableError("too many TLS handshakes are in progress"), 0s);
}

// The handshake waits for the socket, so that probes of a stopped process cost no key generation.
TlsStream::TlsStream(TcpContext& context, TlsContext& tls, const std::string& address)
    : EventSource(context.reactor),
      context_(context),
      socket_(context, address, [this] { StartHandshakeStep({}); }) {
  // The socket reports a malformed address.
  BeginHandshake(tls, ParseAddress(address).value_or(HostAndPort{}).host);
}

TlsStream::~TlsStream() {
  context_.clock.CancelTimer(trust_timer_);
  EndHandshake();
  EncryptQueue();
  if (should_reset_on_close_) return;
  if (state_ == State::kOpen) session_->SendClose([this](auto bytes) { socket_.SendBytes(bytes); });
}

void TlsStream::SendBytes(std::string_view bytes) {
  if (state_ == State::kFailed || state_ == State::kRefusing) return;
  constexpr size_t kRecordSize = TlsSession::kMaxRecordSize;
  if (state_ == State::kOpen && plaintext_queue_.size() + bytes.size() >= kRecordSize) {
    // Whole records are encrypted without a copy to the queue.
    const size_t head_size = std::min(bytes.size(), -plaintext_queue_.size() % kRecordSize);
    plaintext_queue_.append(bytes.substr(0, head_size));
    EncryptQueue();
    bytes.remove_prefix(head_size);
    const size_t whole_size = bytes.size() - bytes.size() % kRecordSize;
    EncryptBytes(bytes.substr(0, whole_size));
    bytes.remove_prefix(whole_size);
  }
  if (bytes.empty()) return;
  if (plaintext_queue_.empty()) plaintext_queue_.reserve(std::max(kMinQueueCapacity, bytes.size()));
  plaintext_queue_.append(bytes);
  DeferWork();
}

void TlsStream::SetReadingEnabled(bool is_enabled) {
  is_reading_enabled_ = is_enabled;
  UpdateSocketReading();
  DeferWork();
}

void TlsStream::LowerHandshakePriority() {
  if (handshake_ != nullptr) handshake_->lane = Lane::kBackground;
}

void TlsStream::HandleData(std::string_view bytes) {
  if (is_half_closed_) return;
  if (state_ == State::kOpen) return DeliverPlaintext(bytes);
  if (state_ != State::kHandshaking) return;
  if (!handshake_->has_started && bytes.front() != kHandshakeRecordType) {
    socket_.SendBytes(FormatPlaintextRefusal());
    return FailHandshake(absl::FailedPreconditionError("TLS: the peer does not use TLS"));
  }
  StartHandshakeStep(bytes);
  if (handler_ != nullptr) handler_->HandleHandshakeProgress();
}

void TlsStream::HandleClose(const Status& cause) {
  if (state_ == State::kHandshaking && handshake_->has_started) {
    return Fail(AddContext(cause, "the TLS handshake is incomplete"));
  }
  if (state_ != State::kOpen) return Fail(cause);
  // The peer may have closed only its own direction, so writing continues.
  if (handler_ != nullptr) std::exchange(handler_, nullptr)->HandleClose(cause);
}

// The peer's close_notify alert and the end of its TCP stream each end the input.
bool TlsStream::HandleEndOfInput() {
  if (state_ != State::kOpen || handler_ == nullptr) return false;
  if (!is_half_closed_) is_half_closed_ = handler_->HandleEndOfInput();
  return is_half_closed_;
}

void TlsStream::HandleDrain() {
  if (handler_ != nullptr && plaintext_queue_.empty()) handler_->HandleDrain();
}

void TlsStream::HandleDeferredWork() {
  EncryptQueue();
  if (handler_ == nullptr || (!is_reading_enabled_ && state_ == State::kOpen)) return;
  if (!close_cause_.ok() && HandleEndOfInput()) {
    close_cause_ = OkStatus();
    UpdateSocketReading();  // The socket reports a reset only while it reads.
  } else if (!close_cause_.ok()) {
    std::exchange(handler_, nullptr)->HandleClose(Status(close_cause_));
  } else if (std::exchange(has_early_input_, false)) {
    UpdateSocketReading();
    DeliverPlaintext(std::exchange(early_input_, {}));
  }
}

void TlsStream::BeginHandshake(TlsContext& tls, std::string server_host) {
  ++context_.tls_handshake_count;
  handshake_ = std::make_shared<Handshake>();
  handshake_->tls = tls.shared_from_this();
  handshake_->server_host = std::move(server_host);
  socket_.SetHandler(this);
  ScheduleFailure(MakeError(StatusCode::kUnavailable, ErrorReason::kConnectTimeout,
                            "the TLS handshake timed out"),
                  kHandshakeTimeout);
}

void TlsStream::ScheduleFailure(Status cause, Duration delay) {
  Clock& clock = context_.clock;
  clock.CancelTimer(handshake_->failure_timer);
  handshake_->failure_timer =
      clock.StartTimer(clock.GetTime() + delay, [this, cause = std::move(cause)] { Fail(cause); });
}

void TlsStream::StartHandshakeStep(std::string_view input) {
  if (state_ != State::kHandshaking) return;
  handshake_->input = input;
  handshake_->has_started = handshake_->is_step_running = true;
  UpdateSocketReading();
  context_.helper_threads.SubmitJob(
      handshake_->lane, [handshake = handshake_] { handshake->RunStep(); },
      [this, handshake = handshake_] {
        if (!handshake->is_ended) FinishHandshakeStep();
      });
}

void TlsStream::FinishHandshakeStep() {
  Handshake& handshake = *handshake_;
  handshake.is_step_running = false;
  socket_.SendBytes(std::exchange(handshake.output, {}));
  if (absl::IsUnavailable(handshake.result.status()))
    return Fail(Status(handshake.result.status()));
  if (!handshake.result.ok()) return FailHandshake(handshake.result.status());
  if (*handshake.result) {
    session_ = std::move(handshake.session);
    has_admin_rights_ = session_->HasPeerRole(kAdminRoleName);
    early_input_ = std::move(handshake.input);
    has_early_input_ = true;
    state_ = State::kOpen;
    EndHandshake();
    ScheduleTrustCheck();
    DeferWork();
  }
  UpdateSocketReading();
  if (handler_ != nullptr) handler_->HandleHandshakeProgress();
}

// Closing a socket with unread input resets the stream, which can destroy the server's refusal.
void TlsStream::FailHandshake(const Status& cause) {
  const bool is_server = handshake_->server_host.empty();
  handshake_->tls->RecordHandshakeFailure(
      AddContext(cause, fmt::format("a connection {} {} failed", is_server ? "from" : "to",
                                    socket_.GetPeerAddress())));
  state_ = State::kRefusing;
  UpdateSocketReading();
  ScheduleFailure(cause, is_server ? kRefusalTimeout : 0s);
  if (!is_server) socket_.SetReadingEnabled(false);  // The server's close must not hide cause.
}

void TlsStream::EndHandshake() {
  if (handshake_ == nullptr) return;
  --context_.tls_handshake_count;
  context_.clock.CancelTimer(handshake_->failure_timer);
  std::exchange(handshake_, nullptr)->is_ended = true;
}

// Otherwise an idle connection would fail its next call. All streams share one wake-up.
void TlsStream::ScheduleTrustCheck() {
  const TimePoint now = context_.clock.GetTime();
  const TimePoint time = now + kTrustCheckInterval - now.time_since_epoch() % kTrustCheckInterval;
  trust_timer_ = context_.clock.StartTimer(time, [this] {
    if (state_ != State::kOpen) return;
    const Status status = session_->CheckPeerIsTrusted();
    status.ok() ? ScheduleTrustCheck() : Fail(status);
  });
}

void TlsStream::EncryptBytes(std::string_view plaintext) {
  if (state_ != State::kOpen || plaintext.empty()) return;
  Status status = session_->Encrypt(plaintext, [this](auto bytes) { socket_.SendBytes(bytes); });
  if (status.ok()) return;
  state_ = State::kFailed;
  close_cause_ = std::move(status);
  DeferWork();
}

void TlsStream::EncryptQueue() {
  if (state_ == State::kHandshaking) return;
  EncryptBytes(plaintext_queue_);
  std::string().swap(plaintext_queue_);
}

void TlsStream::DeliverPlaintext(std::string_view ciphertext) {
  std::vector<char>& buffer = context_.plaintext_buffer;
  if (buffer.empty()) {
    buffer.resize(context_.receive_buffer.size() + 3 * TlsSession::kMaxRecordSize);
  }
  auto [size, status] =
      session_->Decrypt(ciphertext, buffer, [this](auto bytes) { socket_.SendBytes(bytes); });
  if (!status.ok()) {
    if (!absl::IsUnavailable(status)) state_ = State::kFailed;
    close_cause_ = std::move(status);
    UpdateSocketReading();
    DeferWork();
  }
  if (size > 0 && handler_ != nullptr) handler_->HandleData({buffer.data(), size});
}

void TlsStream::UpdateSocketReading() {
  socket_.SetReadingEnabled(handshake_ != nullptr ? !handshake_->is_step_running
                                                  : state_ == State::kOpen && is_reading_enabled_ &&
                                                        !has_early_input_ && close_cause_.ok());
}

void TlsStream::Fail(const Status& cause) {
  state_ = State::kFailed;
  EndHandshake();
  EncryptQueue();
  UpdateSocketReading();
  if (handler_ != nullptr) std::exchange(handler_, nullptr)->HandleClose(cause);
}

}  // namespace waybill::internal
