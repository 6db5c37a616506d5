#include "cli/client/operation_commands.h"

#include <nlohmann/json.hpp>
#include <random>

#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "cli/client/operation_text.h"
#include "process/run_task.h"
#include "runtime/backoff.h"

namespace waybill {
namespace {

constexpr Duration kMinPollInterval = 25ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kDiscoveryInterval = 5s;
// Between two progress lines of one step, if standard error is not a terminal.
constexpr Duration kProgressLogInterval = 10s;
constexpr const char* kOperationsTarget = "/v1/operations";

std::string GetOperationTarget(uint64_t operation_id) {
  return fmt::format("{}/{}", kOperationsTarget, operation_id);
}

std::string FormatWaitHint(uint64_t operation_id) {
  return fmt::format("Follow it with `waybill operations wait {}`.\n", operation_id);
}

// Shows an operation's progress on standard error.
class ProgressReporter {
 public:
  explicit ProgressReporter(Clock& clock) : clock_(clock) {}
  ~ProgressReporter() { ClearProgressLine(); }

  void ReportProgress(const Json& operation) {
    const std::string line = fmt::format("operation {}: {}", GetCount(operation, "id"),
                                         FormatOperationProgress(operation));
    if (ShowProgressLine(line)) return;
    std::string position = FormatStepPosition(operation);
    if (position == logged_position_ && clock_.GetTime() < next_log_time_) return;
    logged_position_ = std::move(position);
    next_log_time_ = clock_.GetTime() + kProgressLogInterval;
    PrintDiagnostic(line);
  }

 private:
  Clock& clock_;
  std::string logged_position_;
  TimePoint next_log_time_;
};

// Lets client fail over to every node, since an operation may remove the ones that the user named.
Task<Status> DiscoverEndpoints(HttpClient& client) {
  CO_ASSIGN_OR_RETURN(const Json status, co_await FetchJson(client, {.target = "/v1/cluster"}));
  for (const Json& node : GetArray(status, "nodes")) {
    if (FormatCell(node, "state") == "up") {
      client.AddEndpoint(FormatCell(node, "http_url")).IgnoreError();
    }
  }
  co_return OkStatus();
}

Task<StatusOr<Json>> PollUntilFinished(Clock& clock, HttpClient& client, Json operation) {
  const std::string target = GetOperationTarget(GetCount(operation, "id"));
  ProgressReporter reporter(clock);
  Backoff backoff(kMinPollInterval, kMaxPollInterval);
  TimePoint discovery_time = clock.GetTime() + kDiscoveryInterval;
  while (IsUnfinished(operation)) {
    reporter.ReportProgress(operation);
    co_await SleepFor(clock, backoff.GetNextDelay());
    if (clock.GetTime() >= discovery_time) {
      CO_RETURN_IF_ERROR(co_await DiscoverEndpoints(client));
      discovery_time = clock.GetTime() + kDiscoveryInterval;
    }
    CO_ASSIGN_OR_RETURN(operation, co_await FetchJson(client, {.target = target}));
  }
  co_return operation;
}

// Returns the operation that answers request: at once, or with should_wait once it has finished.
// retry_hint is attached to an error that leaves the outcome of request unknown.
Task<StatusOr<Json>> RequestOperation(Runtime& runtime, const ConnectionOptions& connection,
                                      const HttpRequest& request, bool should_wait,
                                      const std::string& retry_hint) {
  CO_ASSIGN_OR_RETURN(const auto client,
                      CreateClient(runtime, connection, EndpointSelection::kUntilFailure));
  CO_RETURN_IF_ERROR(co_await DiscoverEndpoints(*client));
  StatusOr<Json> operation = co_await FetchJson(*client, request);
  if (IsRetryable(operation.status())) co_return AttachDetail(operation.status(), retry_hint);
  if (!operation.ok() || !should_wait) co_return operation;

  const uint64_t operation_id = GetCount(*operation, "id");
  operation = co_await PollUntilFinished(runtime.clock, *client, *std::move(operation));
  if (!IsRetryable(operation.status())) co_return operation;
  co_return AttachDetail(operation.status(),
                         "The operation continues. " + FormatWaitHint(operation_id));
}

void PrintOperation(const Json& operation, OutputFormat format) {
  format == OutputFormat::kJson ? PrintJson(operation) : PrintText(FormatOperation(operation));
}

// Prints operation. Fails if it has ended in another state than expected_state.
Status ReportOutcome(const Json& operation, std::string_view expected_state, OutputFormat format) {
  Json printed_operation = operation;
  if (format == OutputFormat::kText) printed_operation.erase("error");  // The result has it.
  PrintOperation(printed_operation, format);
  const std::string state = FormatCell(operation, "state");
  const uint64_t operation_id = GetCount(operation, "id");
  if (IsUnfinished(operation)) {
    if (format == OutputFormat::kText) PrintText(FormatWaitHint(operation_id));
    return OkStatus();
  }
  if (state == expected_state) return OkStatus();
  if (state == "failed") {
    return MakeError(StatusCode::kInternal, "operation {} failed: {}", operation_id,
                     FormatCell(operation, "error"));
  }
  return MakeError(StatusCode::kInternal, "operation {} is {}, not {}", operation_id, state,
                   expected_state);
}

}  // namespace

Status RunSubmitOperation(const SubmitOptions& options, OutputFormat format) {
  // Every retry carries this id, so the coordinator starts at most one operation.
  std::random_device device;
  const std::string request_id = options.request_id.empty()
                                     ? fmt::format("{:08x}{:08x}", device(), device())
                                     : options.request_id;
  Json body = {{"kind", options.kind},           {"shards", options.shard_ids},
               {"node", options.node_name},      {"target_node", options.target_node_name},
               {"directory", options.directory}, {"backup", options.backup_name},
               {"dry_run", options.is_dry_run},  {"request_id", request_id}};
  if (options.kind == "forget_node") body["allow_data_loss"] = options.allows_data_loss;
  if (options.allows_other_tzdata) body["allow_other_tzdata"] = true;
  if (options.should_verify_all) body["verify_all"] = *options.should_verify_all;
  if (!options.tie_order.empty()) body["tie_order"] = options.tie_order;
  for (const auto& [name, value] : options.restore_filter) body[name] = value;
  ASSIGN_OR_RETURN(const HttpRequest request, MakeJsonRequest(kOperationsTarget, body));
  const std::string retry_hint =
      options.is_dry_run
          ? ""
          : "The operation may have started. Repeat the command with --request-id " + request_id;
  ASSIGN_OR_RETURN(const Json operation, RunTask(RequestOperation, options.connection, request,
                                                 options.should_wait, retry_hint));
  if (!options.is_dry_run) return ReportOutcome(operation, "done", format);
  PrintOperation(operation, format);
  return OkStatus();
}

Status RunWaitForOperation(const OperationOptions& options, OutputFormat format) {
  const HttpRequest request{.target = GetOperationTarget(options.operation_id)};
  ASSIGN_OR_RETURN(const Json operation, RunTask(RequestOperation, options.connection, request,
                                                 /*should_wait=*/true, ""));
  return ReportOutcome(operation, "done", format);
}

Status RunCancelOperation(const OperationOptions& options, OutputFormat format) {
  const HttpRequest request{.method = "POST",
                            .target = GetOperationTarget(options.operation_id) + "/cancel"};
  ASSIGN_OR_RETURN(const Json operation,
                   RunTask(RequestOperation, options.connection, request, options.should_wait, ""));
  return ReportOutcome(operation, "cancelled", format);
}

Status RunShowOperation(const OperationOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(
      const Json operation,
      FetchJsonObject(options.connection, {.target = GetOperationTarget(options.operation_id)}));
  PrintOperation(operation, format);
  return OkStatus();
}

Status RunListOperations(const OperationOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json list,
                   FetchJsonObject(options.connection, {.target = kOperationsTarget}));
  format == OutputFormat::kJson ? PrintJson(list)
                                : PrintText(FormatOperationTable(GetArray(list, "operations")));
  return OkStatus();
}

Status RunSafeToStop(const SafeToStopOptions& options, OutputFormat format) {
  std::vector<std::string> subjects = options.names;
  for (const std::string& rack : options.racks) subjects.push_back(fmt::format("rack {:?}", rack));
  if (subjects.empty()) return absl::InvalidArgumentError("expected a name or --rack");
  const std::string subject = fmt::to_string(fmt::join(subjects, ", "));
  const std::string target =
      options.names.size() == 1 && options.racks.empty()
          ? fmt::format("/v1/nodes/{}/safe-to-stop", EncodeUrlComponent(subject))
          : AddQueryParameters("/v1/safe-to-stop",
                               {{"names", fmt::to_string(fmt::join(options.names, ","))},
                                {"racks", fmt::to_string(fmt::join(options.racks, ","))}});
  ASSIGN_OR_RETURN(const Json answer, FetchJsonObject(options.connection, {.target = target}));
  if (format == OutputFormat::kJson) PrintJson(answer);
  if (IsTrue(answer, "safe")) {
    if (format == OutputFormat::kText) {
      PrintText(fmt::format("It is safe to stop {}.\n", EscapeText(subject)));
    }
    return OkStatus();
  }
  std::string reasons;
  for (const Json& reason : GetArray(answer, "reasons")) {
    if (reason.is_string()) reasons += EscapeText(reason.get<std::string>()) + '\n';
  }
  return AttachDetail(MakeError(StatusCode::kUnavailable, "it is not safe to stop {}:", subject),
                      reasons);
}

}  // namespace waybill
