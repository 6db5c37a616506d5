#pragma once

#include <memory>
#include <optional>
#include <string>

#include "http/http_request_parser.h"
#include "http/http_server.h"

namespace waybill {

// One HTTP connection. Destroying it closes the connection and cancels the request in progress.
class HttpSession final : private ConnectionHandler {
 public:
  HttpSession(HttpServerContext& context, std::unique_ptr<Connection> connection);
  ~HttpSession() override;

  // Each returns when the connection should be closed.
  Task<> ServeRequests();
  Task<> RefuseConnection(ServerResponse refusal);
  // Whether it has sent a response before the client's input ended.
  bool HasServedClient() const { return has_served_client_; }
  // Whether the server has computed a step of a TLS handshake, and no request was authorized.
  bool HasUnusedHandshake() const {
    return handshake_progress_count_ > 1 && !has_authorized_request_;
  }

 private:
  enum class State : uint8_t { kReading, kAdmitting, kResponding, kDiscarding, kClosed };

  void HandleData(std::string_view bytes) override;
  void HandleClose(const Status& cause) override;
  bool HandleEndOfInput() override;
  void HandleDrain() override;
  void HandleHandshakeProgress() override { ++handshake_progress_count_; }

  void StartRequest();
  // Returns how many bytes it consumed.
  size_t ParseInput(std::string_view bytes);
  void ParseBufferedInput();
  void RefuseDroppedRequest();
  void ReleaseInput();
  void ReleaseRequestBody();
  void ProbeClient();
  void SetReadingEnabled(bool is_enabled);
  TimePoint GetReadDeadline() const;
  void SetState(State state);

  Task<> RunRequestLoop();
  // Continues with the body of a batch once that is admitted, or skips or refuses the body.
  Task<> AdmitBatch();
  Task<ServerResponse> AnswerRequest();
  Task<> PaceRetry(ServerResponse& refusal);
  Task<> WatchDeadlines();
  // Each returns whether the client kept reading and the response is complete.
  Task<bool> SendResponse(ServerResponse response);
  Task<bool> SendStream(BodyStream& stream);
  Task<bool> WaitForSendQueue(size_t max_size);
  Task<> QueueChunk(BodyStream& stream, std::string bytes, bool is_last = false);
  // Queues the header, and the body unless it is a stream.
  void QueueResponse(const ServerResponse& response, bool should_keep_alive);

  HttpServerContext& context_;
  Clock& clock_;
  State state_ = State::kReading;
  ServerRequest request_;
  std::optional<HttpRequestParser> parser_;
  ConnectionAdmission admission_;
  Status admission_error_;  // Of a batch whose body is skipped.
  std::string input_;       // Received and not yet consumed by the parser.
  Reservation input_reservation_;
  bool has_dropped_input_ = false;  // It exceeded the budget, so the next request is refused.
  bool is_reading_enabled_ = true;
  bool has_input_ended_ = false;
  bool has_served_client_ = false;
  bool has_authorized_request_ = false;
  size_t handshake_progress_count_ = 0;  // The start and the end of each step count.
  bool is_handler_running_ = false;
  size_t sent_prefix_size_ = 0;     // Of the next response.
  bool should_keep_alive_ = false;  // After the current response.
  TimePoint last_activity_time_;
  // Until when the request's input has kept up each of the two minimum rates.
  TimePoint progress_time_;
  TimePoint overload_progress_time_;
  TimePoint request_end_time_;
  size_t received_size_ = 0;  // Of the current request.
  Signal progress_;           // A request has finished parsing, or the send queue has drained.
  Signal stopped_;            // The state has become kDiscarding or kClosed, or a deadline moved.
  std::unique_ptr<Connection> connection_;
  TaskScope tasks_;
};

}  // namespace waybill
