#include "http/http_session.h"

#include <fmt/compile.h>

#include <algorithm>

#include "common/large_buffer.h"
#include "common/log.h"

namespace waybill {
namespace {

// Reading pauses while more pipelined input than this waits for a response.
constexpr size_t kMaxBufferedInputSize = 64 * kKiB;
// The next chunk of a stream waits while the send queue is larger than this.
constexpr size_t kMaxStreamQueueSize = 64 * kKiB;
// The end of the lines so far waits for the next bytes. So a stream that breaks off ends with
// invalid JSON, even behind a proxy that hides the reset or the missing last chunk. That takes the
// "}\n", and one more byte is kept as a probe.
constexpr size_t kMinWithheldStreamSize = 2;
constexpr size_t kWithheldStreamSize = kMinWithheldStreamSize + 1;
constexpr Duration kStreamProgressInterval = 100ms;
// Every connection may hold these amounts of input and of unread responses without a budget.
constexpr size_t kMaxUnreservedInputSize = 2 * kKiB;
constexpr size_t kMaxUnreservedOutputSize = 8 * kKiB;
constexpr Duration kSendProgressInterval = 250ms;
// How long input is discarded after a refusal: since the last byte, and in total.
constexpr Duration kLingerIdleTimeout = 2s;
constexpr Duration kMaxLingerDuration = 30s;
// The least time between two searches for stalled uploads, each of which wakes every connection.
constexpr Duration kOverloadInterval = 500ms;
// Of the reads before a request is admitted, so that a waiting body stays in the socket.
constexpr size_t kHeaderReadSize = 4 * kKiB;
// Every response starts with it.
constexpr std::string_view kStatusLinePrefix = "HTTP/1.1 ";

}  // namespace

HttpSession::HttpSession(HttpServerContext& context, std::unique_ptr<Connection> connection)
    : context_(context),
      clock_(context.clock),
      admission_(context.admission, connection->GetPeerHost()),
      connection_(std::move(connection)) {
  connection_->SetHandler(this);
}

HttpSession::~HttpSession() {
  tasks_.CancelTasks();
  ReleaseRequestBody();
}

// Enforces the read timeouts with one lazily renewed timer, so that a request starts none.
Task<> HttpSession::ServeRequests() {
  const HttpServerOptions& options = context_.options;
  tasks_.Spawn(RunRequestLoop());
  tasks_.Spawn(WatchDeadlines());
  while (state_ != State::kDiscarding && state_ != State::kClosed) {
    const TimePoint now = clock_.GetTime();
    const TimePoint deadline = state_ == State::kReading ? GetReadDeadline() : TimePoint::max();
    if (now < deadline) {
      const Duration min_timeout = context_.drain_start_time
                                       ? options.drain_grace_period
                                       : std::min(options.idle_timeout, options.stall_timeout);
      co_await stopped_.WaitUntil(clock_, std::min(deadline, now + min_timeout));
    } else if (received_size_ == 0) {
      co_return;
    } else {
      // The short timeout of an overload may catch a healthy client, which must retry.
      parser_->GetRefusal() = MakeErrorResponse(
          now < progress_time_ + options.stall_timeout ? 429 : 408,
          fmt::format("the request stalled or arrived too slowly, after {} bytes", received_size_));
      state_ = State::kDiscarding;
    }
  }
  tasks_.CancelTasks();
  if (state_ == State::kDiscarding) co_await RefuseConnection(std::move(*parser_->GetRefusal()));
}

// Closing a socket with unread input resets the stream, which can destroy the response before the
// client reads it. So input is discarded until the client closes or stops sending.
Task<> HttpSession::RefuseConnection(ServerResponse refusal) {
  state_ = State::kDiscarding;
  ReleaseRequestBody();
  ReleaseInput();
  admission_.RecordResponse(refusal);
  connection_->SkipBytes(SIZE_MAX);
  connection_->SetMaxReadSize(SIZE_MAX);
  SetReadingEnabled(true);
  if (refusal.status_code == 429) co_await PaceRetry(refusal);
  QueueResponse(refusal, false);
  last_activity_time_ = clock_.GetTime();
  const TimePoint final_deadline = last_activity_time_ + kMaxLingerDuration;
  while (state_ != State::kClosed && !has_input_ended_) {
    const TimePoint deadline = std::min(final_deadline, last_activity_time_ + kLingerIdleTimeout);
    if (clock_.GetTime() >= deadline) break;
    co_await stopped_.WaitUntil(clock_, deadline);
  }
  if (has_input_ended_ && state_ != State::kClosed) co_await WaitForSendQueue(0);
}

void HttpSession::HandleData(std::string_view bytes) {
  last_activity_time_ = clock_.GetTime();
  if (state_ == State::kDiscarding || state_ == State::kClosed || has_dropped_input_) return;
  if (state_ == State::kReading && input_.empty()) {
    input_.assign(bytes.substr(ParseInput(bytes)));
  } else {
    input_ += bytes;
    if (state_ == State::kReading) ParseBufferedInput();
  }
  if (input_.capacity() > kMaxUnreservedInputSize &&
      !input_reservation_.TryGrow(context_.input_budget, input_.capacity())) {
    ReleaseInput();
    has_dropped_input_ = true;
    if (state_ != State::kResponding) RefuseDroppedRequest();
  } else if (state_ == State::kResponding && input_.size() > kMaxBufferedInputSize) {
    SetReadingEnabled(false);
  }
}

void HttpSession::SetReadingEnabled(bool is_enabled) {
  if (std::exchange(is_reading_enabled_, is_enabled) != is_enabled) {
    connection_->SetReadingEnabled(is_enabled);
  }
}

void HttpSession::RefuseDroppedRequest() {
  parser_->GetRefusal() = MakeErrorResponse(
      429, fmt::format("the pipelined requests waiting on this node would exceed {} bytes",
                       context_.options.input_budget_bytes));
  request_end_time_ = last_activity_time_;
  SetState(State::kDiscarding);
}

void HttpSession::HandleClose(const Status&) { SetState(State::kClosed); }

bool HttpSession::HandleEndOfInput() {
  has_input_ended_ = true;
  ProbeClient();
  progress_.NotifyAll();
  stopped_.NotifyAll();
  return true;
}

// A client that has closed both directions resets the stream when it receives any byte. That
// cancels its request, while a client that has closed only its own gets the rest of the response.
void HttpSession::ProbeClient() {
  if (!has_input_ended_ || !is_handler_running_ || sent_prefix_size_ > 0) return;
  connection_->SendBytes(kStatusLinePrefix);
  sent_prefix_size_ = kStatusLinePrefix.size();
}

void HttpSession::HandleDrain() { progress_.NotifyAll(); }

void HttpSession::SetState(State state) {
  if (state_ == State::kClosed) return;
  state_ = state;
  if (state == State::kAdmitting || state == State::kResponding) progress_.NotifyAll();
  if (state == State::kDiscarding || state == State::kClosed) stopped_.NotifyAll();
}

void HttpSession::StartRequest() {
  parser_.emplace(context_.options, context_.request_budget, request_,
                  context_.check_header ? &context_.check_header : nullptr);
  parser_->PauseBeforeBody();
  connection_->SetMaxReadSize(kHeaderReadSize);
  state_ = State::kReading;
  received_size_ = 0;
  last_activity_time_ = clock_.GetTime();
  if (has_dropped_input_) return RefuseDroppedRequest();
  if (!input_.empty()) ParseBufferedInput();
  if (state_ == State::kReading) SetReadingEnabled(true);
}

size_t HttpSession::ParseInput(std::string_view bytes) {
  if (received_size_ == 0) admission_.RecordRequestStart();
  size_t size = parser_->ParseBytes(bytes);
  if (parser_->IsPaused() && ClassifyTarget(request_.target) == Endpoint::kIngest) {
    SetState(State::kAdmitting);
  } else if (parser_->IsPaused()) {
    parser_->StartBody();
    connection_->SetMaxReadSize(SIZE_MAX);
    size += parser_->ParseBytes(bytes.substr(size));
  }
  const auto add_credit = [&](TimePoint& time, size_t bytes_per_second) {
    const Duration credit = Duration(1s) * int64_t(size) / int64_t(bytes_per_second);
    time = received_size_ == 0 ? last_activity_time_ : std::min(last_activity_time_, time + credit);
  };
  add_credit(progress_time_, context_.options.min_upload_bytes_per_second);
  add_credit(overload_progress_time_, context_.options.overload_min_upload_bytes_per_second);
  if (parser_->GetBodySize() > 0) context_.transfer_time = last_activity_time_;
  received_size_ = std::max<size_t>(received_size_ + size, 1);
  if (parser_->TakeContinueExpectation()) connection_->SendBytes("HTTP/1.1 100 Continue\r\n\r\n");
  if (parser_->IsFinished()) {
    request_end_time_ = last_activity_time_;
    SetState(parser_->GetRefusal() ? State::kDiscarding : State::kResponding);
  }
  return size;
}

void HttpSession::ParseBufferedInput() {
  input_.erase(0, ParseInput(input_));
  if (input_.empty()) ReleaseInput();
}

void HttpSession::ReleaseInput() {
  FreeBuffer(input_);
  input_reservation_ = {};
}

void HttpSession::ReleaseRequestBody() {
  FreeBuffer(request_.body);
  request_.body_reservation = {};
}

Task<> HttpSession::PaceRetry(ServerResponse& refusal) {
  // After a 429 for lack of memory, stalled uploads release theirs before the retry.
  if (parser_ && parser_->GetBodySize() > 0 &&
      clock_.GetTime() >= context_.overload_time + kOverloadInterval) {
    context_.overload_time = clock_.GetTime();
    context_.deadlines_changed.NotifyAll();
  }
  SetMinRetryDelay(co_await admission_.DelayRefusal(), refusal);
}

TimePoint HttpSession::GetReadDeadline() const {
  const HttpServerOptions& options = context_.options;
  if (received_size_ == 0 && context_.drain_start_time) {
    return std::max(last_activity_time_, *context_.drain_start_time) + options.drain_grace_period;
  }
  if (received_size_ == 0) return last_activity_time_ + options.idle_timeout;
  const TimePoint overload_deadline = overload_progress_time_ + options.overload_stall_timeout;
  if (parser_->GetBodySize() > 0 && context_.overload_time >= overload_deadline) {
    return overload_deadline;
  }
  return progress_time_ + options.stall_timeout;
}

Task<> HttpSession::RunRequestLoop() {
  while (state_ != State::kClosed) {
    StartRequest();
    // After a refusal or a timeout, ServeRequests cancels this wait.
    while (state_ != State::kResponding && !(state_ == State::kReading && has_input_ended_)) {
      if (state_ == State::kAdmitting) {
        co_await AdmitBatch();
      } else {
        co_await progress_.Wait();
      }
    }
    if (state_ == State::kReading) break;
    is_handler_running_ = true;
    ProbeClient();
    ServerResponse response = co_await AnswerRequest();
    is_handler_running_ = false;
    const bool should_close =
        context_.drain_start_time || (response.status_code == 503 && context_.should_be_avoided());
    // The server still answers the pipelined requests that it has received.
    should_keep_alive_ = parser_->ShouldKeepAlive() && (!should_close || !input_.empty());
    if (!co_await SendResponse(std::move(response))) co_return SetState(State::kClosed);
    if (!should_keep_alive_) break;
  }
  co_await WaitForSendQueue(0);
  SetState(State::kClosed);
}

Task<> HttpSession::AdmitBatch() {
  SetReadingEnabled(false);
  const std::optional<size_t> size = parser_->GetContentLength();
  const RequestAdmission& shared = context_.admission;
  const Duration age =
      size && shared.IsCongested()
          ? shared.EstimateAge(request_, std::string_view(input_).substr(0, *size))
          : Duration();
  admission_error_ = co_await admission_.AdmitWrite(request_, size, age);
  if (state_ != State::kAdmitting) co_return;
  if (admission_error_.ok()) {
    parser_->StartBody();
  } else if (size && *size <= RequestAdmission::kMaxBatchCost && !request_.expects_continue) {
    // It costs less than the client's next connection.
    parser_->SkipBody();
    connection_->SkipBytes(*size - std::min(*size, input_.size()));
  } else {
    parser_->GetRefusal() = MakeErrorResponse(admission_error_);
  }
  state_ = State::kReading;
  // The wait was not the client's.
  progress_time_ = overload_progress_time_ = last_activity_time_ = clock_.GetTime();
  connection_->SetMaxReadSize(SIZE_MAX);
  SetReadingEnabled(true);
  ParseBufferedInput();
}

Task<ServerResponse> HttpSession::AnswerRequest() {
  Status status = std::exchange(admission_error_, OkStatus());
  const Endpoint endpoint = ClassifyTarget(request_.target);
  if ((endpoint == Endpoint::kTimeline || endpoint == Endpoint::kLatest) &&
      !context_.admission.lookups.TryStart()) {
    status = co_await admission_.AdmitLookup(request_);
  }
  admission_.RecordBodyEnd(endpoint == Endpoint::kIngest
                               ? context_.admission.EstimateAge(request_, request_.body)
                               : Duration());
  ServerResponse response =
      status.ok() ? co_await context_.handler(request_) : MakeErrorResponse(status);
  admission_.RecordResponse(response);
  ReleaseRequestBody();
  if (response.status_code == 429) co_await PaceRetry(response);
  co_return response;
}

Task<> HttpSession::WatchDeadlines() {
  while (true) {
    co_await context_.deadlines_changed.Wait();
    stopped_.NotifyAll();
  }
}

Task<bool> HttpSession::SendResponse(ServerResponse response) {
  Reservation reservation;
  if (response.body.size() > kMaxUnreservedOutputSize && response.reservation == nullptr &&
      !reservation.TryGrow(context_.response_budget, response.body.size())) {
    response = MakeErrorResponse(
        429, fmt::format("the unread responses of this node would exceed {} bytes",
                         context_.options.response_budget_bytes));
  }
  QueueResponse(response, should_keep_alive_);
  std::string().swap(response.body);
  if (response.stream && request_.method != "HEAD") {
    if (!co_await SendStream(*response.stream)) co_return false;
  } else if (connection_->GetQueuedByteCount() <= kMaxUnreservedOutputSize) {
    co_return true;
  }
  co_return co_await WaitForSendQueue(0);  // A queue keeps its capacity until it is empty.
}

// The missing last chunk tells a client that the body is incomplete. An HTTP/1.0 body ends with its
// connection, so there a reset tells it, which the kernel also sends if the process dies.
Task<bool> HttpSession::SendStream(BodyStream& stream) {
  const bool is_chunked = parser_->AcceptsChunks();
  connection_->SetResetOnClose(!is_chunked);
  std::string withheld_bytes;
  if (request_.accepts_progress) co_await QueueChunk(stream, {kProgressByte});
  TimePoint send_time = clock_.GetTime();
  while (co_await WaitForSendQueue(kMaxStreamQueueSize)) {
    StatusOr<std::optional<std::string>> chunk = co_await stream.ReadChunk();
    if (!chunk.ok()) {
      LogWarning("aborting a streamed HTTP response", {{"error", chunk.status()}});
      co_await WaitForSendQueue(0);
      co_return false;
    }
    if (!chunk->has_value()) {
      if (request_.accepts_progress) withheld_bytes += kEndByte;
      co_await QueueChunk(stream, std::move(withheld_bytes), /*is_last=*/true);
      if (is_chunked) connection_->SendBytes("0\r\n\r\n");
      if (!co_await WaitForSendQueue(0)) co_return false;
      connection_->SetResetOnClose(false);
      co_return true;
    }
    if (std::string& bytes = **chunk; !bytes.empty()) {
      const size_t sent_size = bytes.size() - std::min(bytes.size(), kWithheldStreamSize);
      withheld_bytes.append(bytes, 0, sent_size);
      co_await QueueChunk(stream, std::exchange(withheld_bytes, bytes.substr(sent_size)));
      send_time = context_.transfer_time = clock_.GetTime();
    } else if (has_input_ended_ && withheld_bytes.size() > kMinWithheldStreamSize) {
      co_await QueueChunk(stream, withheld_bytes.substr(0, 1));  // As in ProbeClient.
      withheld_bytes.erase(0, 1);
    } else if (request_.accepts_progress &&
               clock_.GetTime() >= send_time + kStreamProgressInterval) {
      co_await QueueChunk(stream, {kProgressByte});
      send_time = clock_.GetTime();
    }
  }
  co_return false;
}

Task<> HttpSession::QueueChunk(BodyStream& stream, std::string bytes, bool is_last) {
  bytes = co_await stream.EncodeBytes(std::move(bytes), is_last);
  if (bytes.empty()) co_return;
  const bool is_chunked = parser_->AcceptsChunks();
  if (is_chunked) connection_->SendBytes(fmt::format("{:x}\r\n", bytes.size()));
  connection_->SendBytes(bytes);
  if (is_chunked) connection_->SendBytes("\r\n");
}

Task<bool> HttpSession::WaitForSendQueue(size_t max_size) {
  size_t undelivered_size = 0;
  TimePoint progress_time = clock_.GetTime();
  // HandleDrain reports only a write that blocked, so the first wait just yields to the write.
  for (Duration interval{}; connection_->GetQueuedByteCount() > max_size;
       interval = std::min(2 * interval + 1ms, kSendProgressInterval)) {
    const TimePoint now = clock_.GetTime();
    if (interval > 0s) {
      const size_t size = connection_->GetUndeliveredByteCount();
      if (size < std::exchange(undelivered_size, size)) progress_time = now;
    }
    if (now - progress_time >= context_.options.stall_timeout) co_return false;
    co_await progress_.WaitUntil(clock_, now + interval);
  }
  co_return true;
}

void HttpSession::QueueResponse(const ServerResponse& response, bool should_keep_alive) {
  context_.metrics.RecordResponse(ClassifyTarget(request_.target), response.status_code,
                                  clock_.GetTime() - request_end_time_);
  has_served_client_ |= !has_input_ended_;
  fmt::memory_buffer header;
  fmt::format_to(fmt::appender(header), FMT_COMPILE("{}{} {}\r\nContent-Type: {}\r\n{}{}"),
                 kStatusLinePrefix.substr(std::exchange(sent_prefix_size_, 0)),
                 response.status_code, GetReasonPhrase(response.status_code), response.content_type,
                 response.extra_headers, should_keep_alive ? "" : "Connection: close\r\n");
  if (response.stream) {
    header.append(
        std::string_view(parser_->AcceptsChunks() ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n"));
  } else {
    fmt::format_to(fmt::appender(header), FMT_COMPILE("Content-Length: {}\r\n\r\n"),
                   response.body.size());
  }
  connection_->SendBytes({header.data(), header.size()});
  if (!response.stream && request_.method != "HEAD") connection_->SendBytes(response.body);
}

}  // namespace waybill
