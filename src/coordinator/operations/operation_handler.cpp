#include "coordinator/operations/operation_handler.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/sha.h>

#include "common/log.h"
#include "coordinator/operations/admission.h"
#include "coordinator/operations/operation_queries.h"
#include "manifest/api_keys.h"
#include "manifest/key_buckets.h"
#include "manifest/used_offsets.h"

namespace waybill {
namespace {

constexpr int kMaxAttemptCount = 8;
constexpr Duration kSubmissionQueueTimeout = 500ms;
constexpr Duration kSettingsPropagationTimeout = 500ms;  // Over two heartbeats.
constexpr Duration kPropagationPollInterval = 20ms;

proto::UsedOffsetsChange MarkStoredTimesAsUnrecorded(const ClusterState& state, int64_t now_us) {
  TimeRange times = TimeRange::MakeEmpty();
  for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
    const Manifest& manifest = state.FindShard(shard.id())->GetManifest();
    for (const auto& [id, entry] : manifest.GetEntries()) times.Include(entry.part.time_range);
    for (const ManifestEntry& loss : manifest.GetLosses()) times.Include(loss.part.time_range);
  }
  // Before the finalize, a full record drops the periods that are far from the present.
  if (!times.IsEmpty()) times.Include(now_us);
  proto::UsedOffsetsChange change;
  change.set_current_time_us(now_us);
  AppendUnrecordedTimes(times, *change.mutable_added());
  return change;
}

bool NeedsWitness(const proto::SubmitOperationRequest& request) { return !request.is_dry_run(); }
bool NeedsWitness(const proto::CancelOperationRequest&) { return true; }
bool NeedsWitness(const proto::FinalizeUpgradeRequest& request) {
  return request.cluster_version() != 0;
}
bool NeedsWitness(const proto::UpdateKeysRequest& request) { return request.has_change(); }
bool NeedsWitness(const proto::UpdateSettingsRequest& request) {
  return request.changes().ByteSizeLong() > 0;
}
// The commit of the events that use the offsets follows.
bool NeedsWitness(const proto::AddUsedOffsetsRequest&) { return false; }
// The RetentionDriver waits for a majority of the nodes.
bool NeedsWitness(const proto::UpdateRetentionRequest&) { return false; }

// A node stores only the digests of the keys, so its files do not suffice to add one. The code is
// one that the gateways of earlier releases pass on to their clients.
Status CheckMayAddKey(const proto::UpdateKeysRequest& request, const proto::KeySet& keys) {
  if (!request.needs_admin_key()) return OkStatus();
  const std::string& text = request.client_key_text();
  std::string digest(kKeyDigestSize, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  const auto key = FindKey(keys, digest);
  if (key != nullptr && key->role() == proto::KEY_ROLE_ADMIN) return OkStatus();
  return absl::InvalidArgumentError(
      "a node's certificate cannot create an API key; use an administrator's certificate with "
      "--coordinators, or a valid admin key with a node of release 4.1 or later");
}

}  // namespace

OperationHandler::OperationHandler(Runtime& runtime, const ClusterState& state,
                                   Dispatcher& dispatcher, const RequestHandler& request_handler,
                                   TopologyChanger& topology_changer, OperationDriver& driver,
                                   const NodeTracker& node_tracker,
                                   RetentionDriver& retention_driver,
                                   VersionCheck check_log_versions)
    : runtime_(runtime),
      state_(state),
      dispatcher_(dispatcher),
      request_handler_(request_handler),
      topology_changer_(topology_changer),
      driver_(driver),
      node_tracker_(node_tracker),
      retention_driver_(retention_driver),
      check_log_versions_(std::move(check_log_versions)) {}

template <typename Request, typename Response>
Task<StatusOr<Response>> OperationHandler::HandleRequest(Method<Request, Response> method,
                                                         ServeFunction<Request, Response> serve,
                                                         Request request) {
  CO_RETURN_IF_ERROR(request_handler_.CheckInitialized());
  // The write proves that the state is current, and settles the commands that have timed out.
  const auto command = [](RecordBuilder&) { return true; };
  CO_ASSIGN_OR_RETURN(auto forwarded, co_await dispatcher_.DispatchRequest(
                                          method, request, Urgency::kImmediate, command));
  if (forwarded) co_return *std::move(forwarded);
  co_await driver_.WaitForHeartbeats();

  for (int attempt = 1;; ++attempt) {
    StatusOr<Response> response = co_await (this->*serve)(request);
    // Also after a repeated request, whose first reply may have been this error.
    if (response.ok() && NeedsWitness(request)) {
      const Status status = co_await topology_changer_.AnnouncePosition();
      response->mutable_header()->mutable_witness_error()->assign(GetMessage(status));
    }
    if (response.ok()) request_handler_.FillHeader(response->mutable_header());
    if (!absl::IsFailedPrecondition(response.status())) co_return response;
    // A finalize expects no topology version, so its refusal is not a conflict with another change.
    if (std::is_same_v<Request, proto::FinalizeUpgradeRequest>) co_return response;
    if (attempt == kMaxAttemptCount) {
      co_return MakeError(StatusCode::kUnavailable, "the cluster changed during {} attempts: {}",
                          attempt, response.status());
    }
  }
}

void OperationHandler::AddMethods(RpcServer& server) {
  const auto add_method = [&]<typename Request, typename Response>(
                              Method<Request, Response> method,
                              ServeFunction<Request, Response> serve) {
    server.AddMethod(method, [this, method, serve](Request request) {
      return HandleRequest(method, serve, std::move(request));
    });
  };
  add_method(kCancelOperationMethod, &OperationHandler::CancelOperation);
  add_method(kUpdateSettingsMethod, &OperationHandler::UpdateSettings);
  add_method(kFinalizeUpgradeMethod, &OperationHandler::FinalizeUpgrade);
  // A forwarded request has the forwarder's rights, and only the appender knows the current keys.
  server.AddMethod(
      kUpdateKeysMethod, [this](proto::UpdateKeysRequest request, const RpcServer::Caller& caller) {
        if (!caller.HasAdminRights()) request.set_needs_admin_key(true);
        return HandleRequest(kUpdateKeysMethod, &OperationHandler::UpdateKeys, std::move(request));
      });
  add_method(kAddUsedOffsetsMethod, &OperationHandler::AddUsedOffsets);
  add_method(kUpdateRetentionMethod, &OperationHandler::UpdateRetention);
  add_method(kSubmitOperationMethod, &OperationHandler::SubmitOperation);
}

// Only the appender queues submissions, because a forwarded one may return to its forwarder.
Task<StatusOr<proto::OperationResponse>> OperationHandler::SubmitOperation(
    const proto::SubmitOperationRequest& request) {
  CO_RETURN_IF_ERROR(CheckSpecFields(request.spec()));
  const TimePoint deadline = runtime_.clock.GetTime() + kSubmissionQueueTimeout;
  if (!co_await submission_ended_.WaitUntil(runtime_.clock, deadline,
                                            [this] { return !is_submitting_; })) {
    co_return absl::ResourceExhaustedError("the coordinator is planning another operation");
  }
  is_submitting_ = true;
  const absl::Cleanup end_submission = [this] {
    is_submitting_ = false;
    submission_ended_.NotifyAll();
  };
  CO_ASSIGN_OR_RETURN(
      const proto::Operation* repeated_operation,
      FindRepeatedOperation(state_.GetOperations(), request.request_id(), request.spec()));
  if (repeated_operation != nullptr) co_return MakeResponse(*repeated_operation);
  CO_ASSIGN_OR_RETURN(proto::TopologyCommand command,
                      co_await driver_.PlanOperation(request.spec()));
  if (request.is_dry_run()) co_return MakeResponse(command.operation());
  command.mutable_operation()->set_request_id(request.request_id() != 0 ? request.request_id()
                                                                        : runtime_.random() | 1);
  co_return co_await AppendOperation(std::move(command));
}

Task<StatusOr<proto::OperationResponse>> OperationHandler::CancelOperation(
    const proto::CancelOperationRequest& request) {
  CO_ASSIGN_OR_RETURN(const proto::Operation* operation, FindOperation(request.operation_id()));
  if (operation->state() != proto::OPERATION_STATE_RUNNING) co_return MakeResponse(*operation);
  proto::TopologyCommand command = MakeCommand(*state_.GetTopology(), *operation);
  command.mutable_operation()->set_state(proto::OPERATION_STATE_CANCELLING);
  co_return co_await AppendOperation(std::move(command));
}

Task<StatusOr<proto::UpdateSettingsResponse>> OperationHandler::UpdateSettings(
    const proto::UpdateSettingsRequest& request) {
  CO_RETURN_IF_ERROR(CheckSettings(request.changes()));
  if (request.changes().ByteSizeLong() > 0) {
    proto::TopologyCommand command;
    *command.mutable_settings() = request.changes();
    CO_RETURN_IF_ERROR((co_await topology_changer_.SubmitCommand(std::move(command))).status());
    LogInfo("changed the settings", {{"changes", request.changes().ShortDebugString()}});
    // The nodes apply the transfer rates.
    co_await WaitForPropagation(state_.GetTopology()->GetVersion(), kSettingsPropagationTimeout);
  }
  proto::UpdateSettingsResponse response;
  const proto::Settings& settings = state_.GetTopology()->GetMessage().settings();
  ToProto(FromProto(settings), response.mutable_settings());
  response.mutable_settings()->set_revision(settings.revision());
  if (settings.has_indexed_fields())
    *response.mutable_settings()->mutable_indexed_fields() = settings.indexed_fields();
  co_return response;
}

Task<StatusOr<proto::UpdateKeysResponse>> OperationHandler::UpdateKeys(
    const proto::UpdateKeysRequest& request) {
  Clock& clock = runtime_.clock;
  if (request.has_change()) {
    CO_ASSIGN_OR_RETURN(const auto ticket, co_await key_changes_.Acquire());
    proto::TopologyCommand command;
    *command.mutable_key_change() = request.change();
    if (request.change().has_added()) {
      CO_RETURN_IF_ERROR(CheckMayAddKey(request, state_.GetTopology()->GetMessage().api_keys()));
      command.mutable_key_change()->mutable_added()->set_creation_time_us(clock.GetWallTimeUs());
    }
    CO_RETURN_IF_ERROR((co_await topology_changer_.SubmitCommand(std::move(command))).status());
    LogKeyChange(request.change());
  }
  proto::UpdateKeysResponse response;
  const uint32_t number = GetKeyBucketNumber(GetKeyId(request.change().added().digest()));
  *response.mutable_keys() = SelectKeyBuckets(
      state_.GetTopology()->GetMessage().api_keys(),
      [&](const auto& bucket) { return !request.has_change() || bucket.number() == number; });
  // A node that has not stored a revocation accepts the key again after a restart.
  const std::vector<std::string> names = co_await WaitForPropagation(
      response.keys().version(), request.has_change() ? kKeyPropagationTimeout : 0s,
      request.change().has_added() ? &NodeTracker::Heartbeat::topology_version
                                   : &NodeTracker::Heartbeat::stored_keys_version);
  response.mutable_unconfirmed_node_names()->Add(names.begin(), names.end());
  co_return response;
}

Task<StatusOr<proto::AddUsedOffsetsResponse>> OperationHandler::AddUsedOffsets(
    const proto::AddUsedOffsetsRequest& request) {
  CO_RETURN_IF_ERROR(co_await topology_changer_.AddUsedOffsets(request.change()));
  proto::AddUsedOffsetsResponse response;
  response.set_topology_version(state_.GetTopology()->GetVersion());
  co_return response;
}

Task<StatusOr<proto::FinalizeUpgradeResponse>> OperationHandler::FinalizeUpgrade(
    const proto::FinalizeUpgradeRequest& request) {
  if (request.cluster_version() > state_.GetTopology()->GetMessage().cluster_version()) {
    // Otherwise the command fails, and names the processes.
    const bool is_allowed =
        CheckFinalize(state_.GetTopology()->GetMessage(), request.cluster_version()).ok();
    if (is_allowed && check_log_versions_) {
      CO_RETURN_IF_ERROR(co_await check_log_versions_(request.cluster_version()));
    }
    if (is_allowed && !state_.GetTopology()->HasFeature(kUnrecordedTimesFeature)) {
      const auto change = MarkStoredTimesAsUnrecorded(state_, runtime_.clock.GetWallTimeUs());
      CO_RETURN_IF_ERROR(co_await topology_changer_.AddUsedOffsets(change));
    }
    proto::TopologyCommand command;
    command.set_cluster_version(request.cluster_version());
    CO_RETURN_IF_ERROR((co_await topology_changer_.SubmitCommand(std::move(command))).status());
    LogInfo("finalized the upgrade", {{"cluster_version", request.cluster_version()}});
  }
  proto::FinalizeUpgradeResponse response;
  *response.mutable_topology() = state_.GetTopology()->GetMessage();
  const std::vector<std::string> names =
      co_await WaitForPropagation(response.topology().version(), kKeyPropagationTimeout);
  response.mutable_unconfirmed_node_names()->Add(names.begin(), names.end());
  co_return response;
}

Task<std::vector<std::string>> OperationHandler::WaitForPropagation(
    LogIndex topology_version, Duration timeout,
    LogIndex NodeTracker::Heartbeat::* reported_version) {
  Clock& clock = runtime_.clock;
  const TimePoint deadline = clock.GetTime() + timeout;
  while (true) {
    std::vector<std::string> names =
        node_tracker_.ListOutdatedNodes(*state_.GetTopology(), topology_version, reported_version);
    if (names.empty() || clock.GetTime() >= deadline) co_return names;
    co_await SleepFor(clock, kPropagationPollInterval);
  }
}

StatusOr<const proto::Operation*> OperationHandler::FindOperation(uint64_t id) const {
  const auto found = state_.GetOperations().find(id);
  if (found != state_.GetOperations().end()) return &found->second;
  return MakeError(StatusCode::kNotFound, "there is no operation {}, or it finished long ago", id);
}

proto::OperationResponse OperationHandler::MakeResponse(const proto::Operation& operation) const {
  proto::OperationResponse response;
  *response.mutable_status() = driver_.MakeStatus(operation);
  return response;
}

Task<StatusOr<proto::OperationResponse>> OperationHandler::AppendOperation(
    proto::TopologyCommand command) {
  CO_ASSIGN_OR_RETURN(const uint64_t id, co_await topology_changer_.SubmitCommand(command));
  LogCommand(command, id);
  driver_.WakeUp();
  CO_ASSIGN_OR_RETURN(const proto::Operation* operation, FindOperation(id));
  co_return MakeResponse(*operation);
}

}  // namespace waybill
