#include "cli/client/key_commands.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "cli/client/where_flag.h"
#include "cli/coordinator_call.h"
#include "cli/key_file.h"
#include "cli/local/local_cluster.h"
#include "coordinator_client/reconnecting_call.h"
#include "event/utf8.h"
#include "gateway/auth/key_limit.h"
#include "gateway/auth/key_text.h"
#include "gateway/json/key_json.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// How long a revocation waits for a node that is merely slow.
constexpr Duration kRevocationTimeout = 5s;
// For a key that a proxy's attempt may have created to reach a node.
constexpr Duration kNewKeyTimeout = 3s;

StatusOr<HttpRequest> MakeHttpRequest(const proto::KeyChange& change) {
  if (change.has_added()) {
    const proto::ApiKey& key = change.added();
    Json body = {{"role", GetKeyRoleName(key.role())},
                 {"name", key.name()},
                 {"sha256", absl::BytesToHexString(key.digest())}};
    RenderKeyLimit(key, body);
    return MakeJsonRequest("/v1/keys", body);
  }
  if (!change.has_revoked_id()) return HttpRequest{.target = "/v1/keys"};
  return HttpRequest{
      .method = "POST",
      .target = fmt::format("/v1/keys/{}/revoke?force={}", FormatKeyId(change.revoked_id()),
                            change.should_force())};
}

struct AttemptResults {
  bool has_unconfirmed_attempt = false;
  bool is_unauthorized = false;  // The last attempt got a 401.
};

Task<StatusOr<Json>> SendOverHttp(Runtime& runtime, const ConnectionOptions& connection,
                                  const proto::KeyChange& change, AttemptResults& results) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, connection));
  // The first key would end this client's access to such a cluster.
  CO_RETURN_IF_ERROR(client->CheckKeyTransport());
  CO_ASSIGN_OR_RETURN(HttpRequest request, MakeHttpRequest(change));
  request.on_attempt = [&](const StatusOr<HttpResponse>& response) {
    results.has_unconfirmed_attempt |= MayHaveTakenEffect(response);
    results.is_unauthorized = response.ok() && response->status_code == 401;
  };
  co_return co_await FetchJson(*client, std::move(request));
}

Task<> SendRevocationsToNode(Clock& clock, RpcClient& rpc, const proto::Process& node,
                             const proto::RevokedKeysResponse& revocations) {
  // The node stays unconfirmed either way, until a coordinator hears from it.
  std::ignore = co_await CallWithReconnect(clock, rpc, kAddRevocationsMethod, node, revocations,
                                           kKeyPropagationTimeout);
}

// Nodes that are cut off from the coordinators together have no other way to learn a revocation.
Task<Status> SendRevocations(Runtime& runtime,
                             const std::vector<std::string>& coordinator_addresses,
                             const proto::UpdateKeysResponse& reply) {
  RpcClient rpc(runtime);
  CoordinatorClient coordinators(runtime, rpc, coordinator_addresses);
  CO_ASSIGN_OR_RETURN(const auto status, co_await coordinators.Call(kClusterStatusMethod, {}));
  proto::RevokedKeysResponse revocations;
  revocations.set_cluster_id(status.topology().cluster_id());
  revocations.set_version(reply.keys().version());
  *revocations.mutable_revoked_ids() = reply.keys().revoked_ids();
  TaskGroup calls;
  for (const proto::Process& process : status.topology().processes()) {
    if (!process.rpc_address().empty() &&
        std::ranges::count(reply.unconfirmed_node_names(), process.name()) > 0) {
      calls.Spawn(SendRevocationsToNode(runtime.clock, rpc, process, revocations));
    }
  }
  co_await calls.WaitForAll();
  co_return OkStatus();
}

// Chooses between a node's HTTP port and the coordinators' RPC port.
class KeyClient {
 public:
  // The owner of a local cluster's directory needs no key, because it has the certificates.
  static StatusOr<KeyClient> Create(const KeysOptions& options) {
    const ConnectionOptions& connection = options.connection;
    KeyClient client(connection, {options.coordinator_addresses, options.tls_directory,
                                  connection.total_timeout});
    if (connection.directory.empty()) return client;
    ASSIGN_OR_RETURN(const std::string key_text, ResolveApiKey(connection));
    if (!key_text.empty()) return client;
    ASSIGN_OR_RETURN(const LocalCluster cluster,
                     LocalCluster::Open(connection.directory, LocalCluster::Access::kRead));
    client.coordinators_.addresses = cluster.GetLayout().ListCoordinatorAddresses();
    client.coordinators_.tls_directory = cluster.GetAdminTlsDirectory();
    client.missing_admin_key_path_ = LocalCluster::GetAdminKeyPath(connection.directory);
    return client;
  }

  // Empty unless this is a local cluster whose directory lacks its admin key.
  const std::string& GetMissingAdminKeyPath() const { return missing_admin_key_path_; }

  // Without a change, it lists the keys.
  StatusOr<Json> SendRequest(const proto::UpdateKeysRequest& request) const {
    AttemptResults results;
    if (coordinators_.addresses.empty())
      return RunTask(SendOverHttp, connection_, request.change(), results);
    ASSIGN_OR_RETURN(const auto response,
                     CallCoordinators(coordinators_, kUpdateKeysMethod, request));
    if (request.change().has_revoked_id() && !response.unconfirmed_node_names().empty()) {
      ASSIGN_OR_RETURN(const auto tls, LoadAdminTls(coordinators_.tls_directory));
      RunTaskWithTls(tls, SendRevocations, coordinators_.addresses, response).IgnoreError();
    }
    return RenderKeyResponse(request, response);
  }

  // The first key of a cluster ends the access without a key, also for a retry of its own request,
  // which a proxy may have made unnoticed.
  // is_unconfirmed says that such a key may be enforced although the result is an error.
  StatusOr<Json> SendCreation(const proto::UpdateKeysRequest& request, const std::string& key_text,
                              bool& is_unconfirmed) const {
    if (!coordinators_.addresses.empty() ||
        request.change().added().role() != proto::KEY_ROLE_ADMIN) {
      return SendRequest(request);
    }
    AttemptResults results;
    StatusOr<Json> reply = RunTask(SendOverHttp, connection_, request.change(), results);
    is_unconfirmed = results.has_unconfirmed_attempt && IsRetryable(reply.status());
    if (!results.is_unauthorized) return reply;
    ConnectionOptions connection = connection_;
    connection.api_key = key_text;
    // Otherwise the 401 most likely means what it says, and a 503 only that the key is unknown.
    const bool may_be_created = results.has_unconfirmed_attempt;
    if (!may_be_created) {
      connection.total_timeout = std::min(connection.total_timeout, kNewKeyTimeout);
    }
    StatusOr<Json> second_reply = RunTask(SendOverHttp, connection, request.change(), results);
    is_unconfirmed = may_be_created && IsRetryable(second_reply.status());
    return second_reply.ok() || is_unconfirmed ? second_reply : reply;
  }

 private:
  KeyClient(ConnectionOptions connection, CoordinatorCallOptions coordinators)
      : connection_(std::move(connection)), coordinators_(std::move(coordinators)) {}

  ConnectionOptions connection_;
  CoordinatorCallOptions coordinators_;
  std::string missing_admin_key_path_;
};

Status AddKeyLimit(const KeysOptions& options, proto::ApiKey& key) {
  std::vector<std::string> members;
  if (!options.conditions.empty()) {
    ASSIGN_OR_RETURN(const std::string where, FormatWhereJson(options.conditions));
    members.push_back(R"("where":)" + where);
  }
  if (!options.fields.empty()) {
    for (const std::string& name : options.fields) {
      RETURN_IF_ERROR(AddContext(ValidateUtf8(name), "--fields"));
    }
    members.push_back(R"("fields":)" + Json(options.fields).dump());
  }
  const std::string json = fmt::format("{{{}}}", fmt::join(members, ","));
  JsonReader reader;
  RETURN_IF_ERROR(
      reader.ReadDocument(json, json.size(), [&](std::string_view name, JsonValue& value) {
        return AddContext(ReadKeyLimit(reader, name, value, key), fmt::format("--{}", name));
      }));
  return LimitKeyRole(key);
}

void PrintReply(const Json& reply, OutputFormat format, std::string_view text) {
  format == OutputFormat::kJson ? PrintJson(reply) : PrintText(text);
  const Json& nodes = GetArray(reply, "unconfirmed_nodes");
  if (nodes.empty()) return;
  PrintDiagnostic(EscapeText(fmt::format(
      "These nodes have their earlier keys until they reach a coordinator: {}", nodes.dump())));
}

}  // namespace

// The key is generated here and only its digest is sent, so a retry creates no second key.
Status RunKeysCreate(const KeysOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const proto::KeyRole role, ParseKeyRole(options.role_name));
  const std::string key_text = GenerateKeyText();
  proto::UpdateKeysRequest request;
  *request.mutable_change()->mutable_added() = MakeApiKey(key_text, role, options.name);
  RETURN_IF_ERROR(AddKeyLimit(options, *request.mutable_change()->mutable_added()));
  RETURN_IF_ERROR(CheckApiKey(request.change().added()));
  ASSIGN_OR_RETURN(const KeyClient client, KeyClient::Create(options));
  std::vector paths = {options.output_path};
  if (role == proto::KEY_ROLE_ADMIN) paths.push_back(client.GetMissingAdminKeyPath());
  std::erase(paths, "");
  for (const std::string& path : paths) RETURN_IF_ERROR(CheckKeyFilePath(path));

  bool is_unconfirmed = false;
  const StatusOr<Json> result = client.SendCreation(request, key_text, is_unconfirmed);
  if (!is_unconfirmed) RETURN_IF_ERROR(result.status());
  Json reply = result.value_or(Json::object());
  PrintDiagnostic(
      is_unconfirmed
          ? "The key may have been created, and if it is the first, every request needs it."
          : EscapeText(fmt::format("Created {} key {}. It cannot be shown again.",
                                   options.role_name, FormatCell(reply, "id"))));
  for (const std::string& path : paths) {
    if (const Status status = WriteKeyFile(path, key_text); !status.ok()) {
      // An admin key may be the only one.
      if (role == proto::KEY_ROLE_ADMIN) PrintDiagnostic("The key is " + key_text);
      return status;
    }
    PrintDiagnostic(EscapeText(fmt::format("Saved it in {}.", path)));
  }
  if (options.output_path.empty()) reply["key"] = key_text;
  PrintReply(reply, format, options.output_path.empty() ? key_text + '\n' : "");
  if (role == proto::KEY_ROLE_ADMIN && paths.empty() && !FlushOutput().ok()) {
    PrintDiagnostic("The key is " + key_text);
  }
  return result.status();
}

Status RunKeysList(const KeysOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const KeyClient client, KeyClient::Create(options));
  ASSIGN_OR_RETURN(const Json reply, client.SendRequest({}));
  std::vector<TableRow> rows = {{"ID", "ROLE", "CREATED", "NAME"}};
  const bool has_limits = std::ranges::any_of(GetArray(reply, "keys"), [](const Json& key) {
    return key.contains("where") || key.contains("fields");
  });
  if (has_limits) rows[0].insert(rows[0].end(), {"WHERE", "FIELDS"});
  for (const Json& key : GetArray(reply, "keys")) {
    rows.push_back({FormatCell(key, "id"), FormatCell(key, "role"),
                    FormatCell(key, "creation_time"), FormatCell(key, "name")});
    if (!has_limits) continue;
    rows.back().insert(rows.back().end(), {FormatCell(key, "where"), FormatCell(key, "fields")});
  }
  PrintReply(reply, format, FormatTable(rows));
  return OkStatus();
}

Status RunKeysRevoke(const KeysOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const uint64_t id, ParseKeyId(options.key_id));
  proto::UpdateKeysRequest request;
  request.mutable_change()->set_revoked_id(id);
  request.mutable_change()->set_should_force(options.should_force);
  ASSIGN_OR_RETURN(const KeyClient client, KeyClient::Create(options));
  // Each request waits for the nodes for kKeyPropagationTimeout.
  Duration timeout = std::min(kRevocationTimeout, options.connection.total_timeout);
  Json reply;
  do {
    StatusOr<Json> next_reply = client.SendRequest(request);
    // A client that has revoked its own key cannot repeat the request.
    if (!next_reply.ok() && !reply.is_null()) break;
    ASSIGN_OR_RETURN(reply, std::move(next_reply));
    if (GetArray(reply, "unconfirmed_nodes").empty()) {
      PrintReply(reply, format, fmt::format("Revoked key {}.\n", FormatKeyId(id)));
      return OkStatus();
    }
    timeout -= kKeyPropagationTimeout;
  } while (timeout > 0s);
  if (format == OutputFormat::kJson) PrintJson(reply);
  return AttachDetail(
      MakeError(StatusCode::kUnavailable,
                "these nodes have not confirmed the revocation of key {}: {}", FormatKeyId(id),
                GetArray(reply, "unconfirmed_nodes").dump()),
      "It is recorded, but they may still accept the key. Stop or reconnect those that are "
      "running, and repeat the command to check. With --coordinators, it also sends the revocation "
      "to each node that it can reach.");
}

}  // namespace waybill
