#include "rpc/rpc_server.h"

#include <algorithm>
#include <optional>

#include "common/log.h"
#include "common/version.h"
#include "rpc/error_codec.h"

namespace waybill {
namespace {

constexpr size_t kMaxRunningCallCount = 8192;
constexpr size_t kMaxRunningRequestByteCount = 128 * kMiB;
constexpr size_t kMaxErrorMessageSize = 4 * kKiB;
// From this size of a connection's send queue on, responses are replaced by errors.
constexpr size_t kResponseQueueLimit = 32 * kMiB;
// A caller that lets those errors accumulate as well is disconnected.
constexpr size_t kDisconnectQueueLimit = kResponseQueueLimit + kMaxFramePayloadSize + kMiB;
// A probe cannot overtake a large request on a slow link, so the server sends unsolicited probe
// replies at this interval while one arrives.
constexpr Duration kProgressReportInterval = 25ms;
// A first read of this size may be a full TCP window, after which the next takes a round trip.
constexpr size_t kMinWindowByteCount = 12 * kKiB;
constexpr Duration kDrainPollInterval = 1ms;

FrameHeader MakeReplyHeader(const FrameHeader& request, FrameKind kind) {
  return {.message_version = std::min(request.message_version, kMaxReadableFormats.message),
          .kind = kind,
          .method_id = request.method_id,
          .call_id = request.call_id,
          .cluster_id = request.cluster_id};
}

}  // namespace

// One accepted connection.
class RpcServer::Session final : public std::enable_shared_from_this<Session>,
                                 private ConnectionHandler {
 public:
  Session(RpcServer& server, uint64_t id, std::unique_ptr<Connection> connection)
      : server_(server), id_(id), connection_(std::move(connection)) {
    connection_->SetHandler(this);
  }

  Status SendResponse(const FrameHeader& request, const google::protobuf::MessageLite& response) {
    if (connection_->GetQueuedByteCount() >= kResponseQueueLimit) {
      return MakeError(StatusCode::kResourceExhausted, "the response queue is full: {} bytes",
                       connection_->GetQueuedByteCount());
    }
    loss_sampler_.RecordMessage(*connection_, server_.losses_);
    return SendMessageFrame(*connection_, MakeReplyHeader(request, FrameKind::kResponse), response);
  }

  void SendError(const FrameHeader& request, const Status& error) {
    FrameHeader header = MakeReplyHeader(request, FrameKind::kError);
    header.code = uint8_t(error.code());
    header.details = EncodeErrorDetails(error);
    SendFrame(*connection_, header, GetMessage(error).substr(0, kMaxErrorMessageSize));
  }

  uint64_t GetId() const { return id_; }
  bool HasAdminRights() const { return connection_->HasAdminRights(); }
  size_t GetQueuedByteCount() const { return connection_->GetQueuedByteCount(); }
  bool HasUnsentBytes() const { return GetQueuedByteCount() > 0; }

 private:
  void HandleData(std::string_view bytes) override {
    const Status status =
        decoder_.DecodeFrames(bytes, [this](const FrameHeader& header, std::string_view payload) {
          return HandleFrame(header, payload);
        });
    if (status.ok()) return ReportProgress(bytes.size());
    LogWarning("closing an RPC connection", {{"error", status}});
    HandleClose(status);
  }

  void HandleClose(const Status& /*cause*/) override { server_.sessions_.erase(uint64_t{id_}); }

  Status HandleFrame(const FrameHeader& header, std::string_view payload) {
    if (connection_->GetQueuedByteCount() >= kDisconnectQueueLimit) {
      return MakeError(StatusCode::kResourceExhausted, "the caller has not read {} bytes",
                       connection_->GetQueuedByteCount());
    }
    if (header.kind != FrameKind::kRequest && header.kind != FrameKind::kProbe) {
      return MakeError(StatusCode::kDataLoss, "unexpected frame kind {}", int(header.kind));
    }
    const Status status = header.kind == FrameKind::kRequest
                              ? server_.StartCall({weak_from_this(), header}, payload)
                              : AnswerProbe(header);
    if (!status.ok()) SendError(header, WithOutcome(status, WriteOutcome::kNotApplied));
    return OkStatus();
  }

  Status AnswerProbe(const FrameHeader& probe) {
    RETURN_IF_ERROR(server_.CheckIdentity(probe));
    SendFrame(*connection_, MakeReplyHeader(probe, FrameKind::kProbeReply));
    return OkStatus();
  }

  void ReportProgress(size_t byte_count) {
    if (!decoder_.HasPartialFrame()) return progress_report_time_.reset();
    const TimePoint now = server_.runtime_.clock.GetTime();
    if (progress_report_time_ && now < *progress_report_time_) return;
    if (progress_report_time_ || byte_count >= kMinWindowByteCount) {
      SendFrame(*connection_, {.message_version = GetFormatNumbers(kMinClusterVersion).message,
                               .kind = FrameKind::kProbeReply});
    }
    progress_report_time_ = now + kProgressReportInterval;
  }

  RpcServer& server_;
  const uint64_t id_;
  std::unique_ptr<Connection> connection_;
  FrameDecoder decoder_;
  LossSampler loss_sampler_;
  std::optional<TimePoint> progress_report_time_;
};

size_t RpcServer::Caller::GetQueuedByteCount() const {
  const std::shared_ptr<Session> session = session_ ? session_->lock() : nullptr;
  return session == nullptr ? 0 : session->GetQueuedByteCount();
}

bool RpcServer::Caller::HasAdminRights() const {
  if (!session_) return true;
  const std::shared_ptr<Session> session = session_->lock();
  return session != nullptr && session->HasAdminRights();
}

RpcServer::RpcServer(Runtime& runtime) : runtime_(runtime), lookups_(runtime.clock) {}

RpcServer::~RpcServer() = default;

Status RpcServer::Listen(const std::string& address) {
  auto add_session = [this](std::unique_ptr<Connection> connection) {
    const uint64_t id = ++last_session_id_;
    sessions_.emplace(id, std::make_shared<Session>(*this, id, std::move(connection)));
  };
  ASSIGN_OR_RETURN(listener_, runtime_.network.Listen(address, add_session));
  return OkStatus();
}

void RpcServer::SetIdentity(ClusterId cluster_id, NodeId node_id) {
  cluster_id_ = cluster_id;
  node_id_ = node_id;
}

Task<> RpcServer::Drain() {
  is_draining_ = true;
  const auto has_unsent_bytes = [](const auto& entry) { return entry.second->HasUnsentBytes(); };
  while (running_call_count_ > 0 || std::ranges::any_of(sessions_, has_unsent_bytes)) {
    co_await SleepFor(runtime_.clock, kDrainPollInterval);
  }
}

RpcServer::Caller RpcServer::MakeCaller(const IncomingCall& call,
                                        RequestClass default_class) const {
  const std::optional<Duration> timeout = GetRequestTimeout(call.header);
  return {call.session, GetRequestClass(call.header).value_or(default_class),
          timeout ? runtime_.clock.GetTime() + *timeout : TimePoint::max()};
}

Task<Status> RpcServer::AdmitLookup(const IncomingCall& call, const Caller& caller) {
  CO_RETURN_IF_ERROR(co_await lookups_.WaitForStart(
      {.flow_id = call.session.lock()->GetId(), .deadline = caller.GetDeadline()}));
  if (!caller.IsExpired(runtime_.clock.GetTime())) co_return OkStatus();
  co_return MakeRefusal(ErrorReason::kOverloaded, "the caller has stopped waiting");
}

bool RpcServer::HasAdminRights(const IncomingCall& call) {
  return call.session.lock()->HasAdminRights();
}

void RpcServer::RefuseAdminCall(const IncomingCall& call) {
  FinishCall(call, MakeError(StatusCode::kPermissionDenied,
                             "method {} needs the certificate of an administrator or a coordinator",
                             call.header.method_id));
}

Status RpcServer::CheckIdentity(const FrameHeader& header) const {
  const auto is_match = [](uint64_t left, uint64_t right) {
    return left == 0 || right == 0 || left == right;
  };
  if (is_match(header.cluster_id, cluster_id_) && is_match(header.recipient_node_id, node_id_)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kFailedPrecondition,
                   "a request for node {} of cluster {:016x} reached node {} of cluster {:016x}",
                   header.recipient_node_id, header.cluster_id, node_id_, cluster_id_);
}

Status RpcServer::StartCall(const IncomingCall& call, std::string_view payload) {
  const FrameHeader& header = call.header;
  RETURN_IF_ERROR(CheckIdentity(header));
  if (is_draining_) return absl::UnavailableError("the recipient is stopping");
  if (header.message_version == 0 || header.message_version > kMaxReadableFormats.message) {
    return MakeError(StatusCode::kUnimplemented,
                     "message version {} is not supported; the recipient supports 1 to {}",
                     header.message_version, kMaxReadableFormats.message);
  }
  const auto method = methods_.find(header.method_id);
  if (method == methods_.end()) {
    return MakeError(StatusCode::kUnimplemented, "the recipient does not serve method {}",
                     header.method_id);
  }
  // Waiting lookups have their own bound, and must not cause the refusal of a commit.
  if (running_call_count_ - lookups_.GetQueue().GetWaiterCount() >= kMaxRunningCallCount ||
      running_request_byte_count_ >= kMaxRunningRequestByteCount) {
    return MakeSaturatedError(fmt::format("{} requests of {} bytes in all are running",
                                          running_call_count_, running_request_byte_count_));
  }
  ++running_call_count_;
  running_request_byte_count_ += header.payload_size;
  method->second(call, payload);
  return OkStatus();
}

void RpcServer::FinishCall(const IncomingCall& call,
                           const StatusOr<const google::protobuf::MessageLite*>& response) {
  --running_call_count_;
  running_request_byte_count_ -= call.header.payload_size;
  const std::shared_ptr<Session> session = call.session.lock();
  if (session == nullptr) return;
  const Status status =
      response.ok() ? session->SendResponse(call.header, **response) : response.status();
  if (!status.ok()) session->SendError(call.header, status);
}

}  // namespace waybill
