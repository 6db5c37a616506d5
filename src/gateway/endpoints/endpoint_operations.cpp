// The endpoints for operations and settings. Their state is in the coordinators' log.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/hash.h"
#include "common/integer_text.h"
#include "event/event_parser.h"
#include "event/timestamp.h"
#include "gateway/json/operation_json.h"
#include "gateway/json/settings_json.h"
#include "gateway/read_request.h"
#include "gateway/removal_check.h"
#include "gateway/tie_order_parameter.h"
#include "manifest/backup_features.h"
#include "manifest/used_offsets.h"
#include "manifest/verification_schedule.h"
#include "router/routing.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

// Moves "shards" to spec, and the other members of the JSON body to call.parameters.
Status ReadOperationBody(EndpointCall& call, proto::OperationSpec& spec) {
  JsonReader reader;
  const auto add_shard_id = [&](JsonValue& element) {
    const std::optional<ShardId> shard_id = ParseInteger<ShardId>(element.token);
    if (!shard_id) return MakeTypeError("a shard id", element);
    spec.add_shard_ids(*shard_id);
    return OkStatus();
  };
  return ReadJsonBody(call, reader,
                      {"shards", "dry_run", "allow_data_loss", "allow_other_tzdata", "verify_all"},
                      [&](std::string_view key, JsonValue& value) {
                        return key == "shards" ? reader.ReadElements(value, add_shard_id)
                                               : AddBooleanParameter(call, key, value);
                      });
}

StatusOr<const OperationSignature*> FindSignature(const Parameters& parameters) {
  const std::string* const kind = parameters.FindValue("kind");
  std::vector<std::string_view> names;
  for (const OperationSignature& signature : kOperationSignatures) {
    if (kind != nullptr && *kind == signature.name) return &signature;
    names.push_back(signature.name);
  }
  return MakeError(StatusCode::kInvalidArgument, R"("kind" is {}; expected one of {})",
                   kind == nullptr ? "missing" : QuoteText(*kind), fmt::join(names, ", "));
}

StatusOr<std::string> GetArgument(const Parameters& parameters, std::string_view kind,
                                  std::string_view parameter_name, bool is_required) {
  const std::string* const value = parameters.FindValue(parameter_name);
  std::string text = value == nullptr ? "" : *value;
  if (is_required != text.empty()) return text;
  return MakeError(StatusCode::kInvalidArgument, R"({} {} "{}")", kind,
                   is_required ? "requires" : "does not take", parameter_name);
}

Status CheckFeature(const EndpointCall& call, const Feature& feature) {
  RETURN_IF_ERROR(CheckTopology(call.router.GetTopology()));
  return call.router.GetTopology()->CheckFeature(feature);
}

Task<Status> ReadRestoreFilter(EndpointCall& call, proto::OperationSpec& spec) {
  const Parameters& parameters = call.parameters;
  CO_ASSIGN_OR_RETURN(const auto time_zone, parameters.GetTimeZone());
  CO_ASSIGN_OR_RETURN(const auto from_us, parameters.GetTime("from", time_zone));
  CO_ASSIGN_OR_RETURN(const auto to_us, parameters.GetTime("to", time_zone));
  const std::string* const shipment_id = parameters.FindValue("shipment_id");
  if (!from_us && !to_us && shipment_id == nullptr) co_return OkStatus();
  if (spec.kind() != proto::OPERATION_KIND_RESTORE) {
    co_return absl::InvalidArgumentError(R"(only restore takes "from", "to" and "shipment_id")");
  }
  if (from_us && to_us && *from_us >= *to_us) {
    co_return MakeError(StatusCode::kInvalidArgument, R"("from" ({}) is not before "to" ({}))",
                        FormatTimestamp(*from_us), FormatTimestamp(*to_us));
  }
  proto::RestoreFilter& filter = *spec.mutable_filter();
  if (from_us) filter.set_from_us(*from_us);
  if (to_us) filter.set_to_us(*to_us);
  if (shipment_id != nullptr) {
    CO_RETURN_IF_ERROR(ValidateShipmentId(*shipment_id));
    filter.set_shipment_id(*shipment_id);
  }
  CO_RETURN_IF_ERROR(CheckFeature(call, kPartialRestoreFeature));
  // Gateway checks this only after the request has had its effect.
  if (parameters.GetLocalTimes().IsEmpty()) co_return OkStatus();
  co_return co_await call.router.GetZoneVerifier().CheckLocalTimes(
      time_zone.value_or(absl::TimeZone()), parameters.GetLocalTimes());
}

StatusOr<proto::SubmitOperationRequest> ReadSubmitRequest(EndpointCall& call) {
  proto::SubmitOperationRequest request;
  proto::OperationSpec& spec = *request.mutable_spec();
  RETURN_IF_ERROR(ReadOperationBody(call, spec));
  const Parameters& parameters = call.parameters;
  ASSIGN_OR_RETURN(const OperationSignature* const signature, FindSignature(parameters));
  spec.set_kind(signature->kind);
  if (spec.shard_ids_size() != signature->shard_count ||
      parameters.FindValue("shards") != nullptr) {
    return MakeError(StatusCode::kInvalidArgument,
                     R"({} takes {} shard id(s) in the body's array "shards", got {})",
                     signature->name, signature->shard_count, spec.shard_ids_size());
  }
  ASSIGN_OR_RETURN(*spec.mutable_node_name(),
                   GetArgument(parameters, signature->name, "node", signature->has_node));
  ASSIGN_OR_RETURN(
      *spec.mutable_target_node_name(),
      GetArgument(parameters, signature->name, "target_node", signature->has_target_node));
  ASSIGN_OR_RETURN(*spec.mutable_directory(),
                   GetArgument(parameters, signature->name, "directory", signature->has_directory));
  if (IsBucketLocation(spec.directory())) RETURN_IF_ERROR(CheckFeature(call, kBucketFeature));
  if (const std::string* const name = parameters.FindValue("backup")) spec.set_backup_name(*name);
  ASSIGN_OR_RETURN(const bool allows_other_tzdata,
                   parameters.GetChoice("allow_other_tzdata", {"false", "true"}));
  if (allows_other_tzdata) {
    if (spec.kind() != proto::OPERATION_KIND_RESTORE) {
      return absl::InvalidArgumentError(R"(only restore takes "allow_other_tzdata")");
    }
    RETURN_IF_ERROR(CheckFeature(call, kOffsetImportFeature));
    spec.set_allows_other_tzdata(true);
  }
  ASSIGN_OR_RETURN(const proto::TieOrder tie_order, GetTieOrder(call));
  if (tie_order != proto::TIE_ORDER_UNSPECIFIED && spec.kind() != proto::OPERATION_KIND_RESTORE) {
    return absl::InvalidArgumentError(R"(only restore takes "tie_order")");
  }
  spec.set_tie_order(tie_order);
  ASSIGN_OR_RETURN(const bool should_verify_all,
                   parameters.GetChoice("verify_all", {"false", "true"}));
  if (should_verify_all) {
    if (spec.kind() != proto::OPERATION_KIND_BACKUP) {
      return absl::InvalidArgumentError(R"(only backup takes "verify_all")");
    }
    RETURN_IF_ERROR(CheckFeature(call, kVerificationScheduleFeature));
  }
  if (spec.kind() == proto::OPERATION_KIND_BACKUP &&
      CheckFeature(call, kVerificationScheduleFeature).ok()) {
    const bool allows_sampling =
        !should_verify_all && parameters.FindValue("verify_all") != nullptr;
    spec.set_should_verify_all(!allows_sampling);
    spec.set_allows_sampling(allows_sampling);
  }
  ASSIGN_OR_RETURN(const size_t is_dry_run, parameters.GetChoice("dry_run", {"false", "true"}));
  request.set_is_dry_run(is_dry_run == 1);
  const std::string* const request_id = parameters.FindValue("request_id");
  const bool has_request_id = request_id != nullptr && !request_id->empty();
  request.set_request_id((has_request_id ? ComputeChecksum(*request_id) : call.runtime.random()) |
                         1);
  return request;
}

StatusOr<uint64_t> GetOperationId(const EndpointCall& call) {
  if (const auto operation_id = ParseInteger<uint64_t>(call.path_argument)) return *operation_id;
  return MakeError(StatusCode::kInvalidArgument, "the operation id is {}; expected an integer",
                   QuoteText(call.path_argument));
}

}  // namespace

EndpointResult SubmitOperation(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(auto request, ReadSubmitRequest(call));
  CO_RETURN_IF_ERROR(co_await ReadRestoreFilter(call, *request.mutable_spec()));
  CO_ASSIGN_OR_RETURN(const bool allows_data_loss,
                      call.parameters.GetChoice("allow_data_loss", {"false", "true"}));
  if (request.spec().kind() == proto::OPERATION_KIND_FORGET_NODE) {
    CO_RETURN_IF_ERROR(
        co_await PrepareNodeRemoval(call.router, request.spec().node_name(), allows_data_loss));
    request.set_is_removal_checked(true);
  } else if (allows_data_loss) {
    co_return absl::InvalidArgumentError(R"(only forget_node takes "allow_data_loss")");
  }
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call.router.CallCoordinator(kSubmitOperationMethod, request));
  co_return MakeJsonResponse(RenderOperation(response.status()));
}

EndpointResult ListOperations(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const auto status,
                      co_await call.router.CallCoordinator(kClusterStatusMethod, {}));
  Json operations = Json::array();
  for (const auto& entry : status.operations()) operations.push_back(RenderOperation(entry));
  co_return MakeJsonResponse({{"operations", std::move(operations)}});
}

EndpointResult DescribeOperation(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const uint64_t operation_id, GetOperationId(call));
  CO_ASSIGN_OR_RETURN(const auto status,
                      co_await call.router.CallCoordinator(kClusterStatusMethod, {}));
  for (const proto::OperationStatus& entry : status.operations()) {
    if (entry.operation().id() == operation_id) co_return MakeJsonResponse(RenderOperation(entry));
  }
  co_return MakeError(StatusCode::kNotFound,
                      "operation {} does not exist; only the most recent finished ones are kept",
                      operation_id);
}

EndpointResult CancelOperation(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const uint64_t operation_id, GetOperationId(call));
  proto::CancelOperationRequest request;
  request.set_operation_id(operation_id);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call.router.CallCoordinator(kCancelOperationMethod, request));
  co_return MakeJsonResponse(RenderOperation(response.status()));
}

Task<StatusOr<proto::Settings>> SendSettings(EndpointCall& call, proto::Settings changes) {
  proto::UpdateSettingsRequest request;
  *request.mutable_changes() = std::move(changes);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await call.router.CallCoordinator(kUpdateSettingsMethod, request));
  co_return response.settings();
}

EndpointResult DescribeSettings(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const size_t with_revision,
                      call.parameters.GetChoice("with_revision", {"false", "true"}));
  CO_ASSIGN_OR_RETURN(const proto::Settings settings, co_await SendSettings(call, {}));
  Json body = RenderSettings(settings);
  if (with_revision == 1 && settings.has_revision()) body["revision"] = settings.revision();
  co_return MakeJsonResponse(body);
}

EndpointResult UpdateSettings(EndpointCall& call) {
  CO_RETURN_IF_ERROR(ReadBodyParameters(call, {"maintenance_mode"}));
  CO_ASSIGN_OR_RETURN(proto::Settings changes, ParseSettings(call.parameters));
  // With a revision, an attempt that a paused coordinator holds cannot undo a later request.
  const bool needs_revision = !changes.has_revision() && changes.ByteSizeLong() > 0;
  if (needs_revision) {
    CO_ASSIGN_OR_RETURN(const proto::Settings current, co_await SendSettings(call, {}));
    if (current.has_revision()) changes.set_revision(current.revision());
  }
  const StatusOr<proto::Settings> settings = co_await SendSettings(call, std::move(changes));
  // ParseSettings has checked the values, so only a concurrent change is refused.
  if (needs_revision && absl::IsInvalidArgument(settings.status())) {
    co_return absl::UnavailableError(settings.status().message());
  }
  CO_RETURN_IF_ERROR(settings.status());
  co_return MakeJsonResponse(RenderSettings(*settings));
}

}  // namespace waybill
