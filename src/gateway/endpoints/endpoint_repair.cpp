// The endpoints for verification and the quarantine. The gateway keeps no state for them: a job
// lives on the nodes, and a request that repeats its id returns its progress.
#include <algorithm>
#include <list>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "event/json_text.h"
#include "gateway/cursor.h"
#include "gateway/json/repair_json.h"
#include "gateway/read_request.h"
#include "gateway/shard_lookup.h"
#include "gateway/tie_order_parameter.h"
#include "manifest/lookup_errors.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

// Below the default attempt timeout of the command line.
constexpr Duration kCallTimeout = 8s;

StatusOr<std::string> GetRequiredValue(const EndpointCall& call, std::string_view name) {
  if (const std::string* const value = call.parameters.FindValue(name)) return *value;
  return MakeError(StatusCode::kInvalidArgument, "parameter \"{}\" is required", name);
}

StatusOr<const proto::Process*> FindNode(const Topology& topology, const std::string& name) {
  const proto::Process* const node = topology.FindProcessByName(name);
  if (node != nullptr && node->role() == proto::ROLE_NODE) return node;
  return MakeMissingNodeError(topology, name);
}

template <typename Request, typename Response>
Task<StatusOr<Response>> CallNamedNode(EndpointCall& call, Method<Request, Response> method,
                                       Request request) {
  const SharedTopology topology = call.router.GetTopology();
  CO_ASSIGN_OR_RETURN(const std::string name, GetRequiredValue(call, "node"));
  CO_ASSIGN_OR_RETURN(const proto::Process* const node, FindNode(*topology, name));
  auto response = co_await call.router.CallNode(method, *node, request, kCallTimeout);
  CO_RETURN_IF_ERROR(AddContext(response.status(), "node " + QuoteText(name)));
  co_return response;
}

EndpointResult SalvageEntry(EndpointCall& call, bool should_insert) {
  CO_RETURN_IF_ERROR(ReadBodyParameters(call, {"allow_foreign"}));
  proto::SalvageRequest request;
  CO_ASSIGN_OR_RETURN(*request.mutable_entry_id(), GetRequiredValue(call, "id"));
  CO_ASSIGN_OR_RETURN(const uint64_t job_id, GetJobId(call));
  CO_ASSIGN_OR_RETURN(const size_t allows_foreign,
                      call.parameters.GetChoice("allow_foreign", {"false", "true"}));
  CO_ASSIGN_OR_RETURN(const proto::TieOrder tie_order, GetTieOrder(call));
  request.set_tie_order(tie_order);
  request.set_job_id(job_id);
  request.set_should_insert(should_insert);
  request.set_allows_foreign(allows_foreign == 1);
  CO_ASSIGN_OR_RETURN(const auto progress, co_await CallNamedNode(call, kSalvageMethod, request));
  Json document = RenderSalvageProgress(request, progress);
  if (should_insert) {
    document["token"] =
        FormatToken(call.cluster_id, progress.token_index(), progress.token_history_id());
  }
  co_return MakeJsonResponse(document);
}

// A node that builds a large page can miss a probe, so a failed call is repeated.
Task<StatusOr<proto::ListQuarantineResponse>> FetchPage(EndpointCall& call, proto::Process node,
                                                        proto::ListQuarantineRequest request) {
  constexpr Duration kRetryTimeout = 1500ms;
  constexpr Duration kRetryDelay = 200ms;
  Clock& clock = call.runtime.clock;
  for (TimePoint deadline = TimePoint::max();; co_await SleepFor(clock, kRetryDelay)) {
    auto page = co_await call.router.CallNode(kListQuarantineMethod, node, request, kCallTimeout);
    deadline = std::min(deadline, clock.GetTime() + kRetryTimeout);
    if (!absl::IsUnavailable(page.status()) || clock.GetTime() >= deadline) co_return page;
  }
}

// Adds to result, or replaces it with an error.
Task<> FetchAllEntries(EndpointCall& call, proto::Process node,
                       StatusOr<proto::ListQuarantineResponse>& result) {
  proto::ListQuarantineRequest request;
  request.set_after_id("");
  while (true) {
    const auto page = co_await FetchPage(call, node, request);
    if (!page.ok()) {
      result = page.status();
      co_return;
    }
    result->mutable_entries()->MergeFrom(page->entries());
    if (!page->has_more() || page->entries().empty()) co_return;
    request.set_after_id(page->entries().rbegin()->id());
  }
}

// A job continues on the successors of a shard that is replaced meanwhile. The topology has only
// the last step of each shard's descent, so beyond that every shard that may be one is selected.
std::set<ShardId> SelectShards(const Topology& topology, std::optional<ShardId> shard_id) {
  if (shard_id && topology.FindShard(*shard_id) != nullptr) return {*shard_id};
  std::set<ShardId> successor_ids;
  std::set<ShardId> later_ids;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (!shard_id) {
      later_ids.insert(shard.id());
    } else if (std::ranges::count(shard.predecessor_ids(), *shard_id) > 0) {
      if (shard.predecessor_ids_size() > 1) return {shard.id()};  // It is the result of a merge.
      successor_ids.insert(shard.id());
    }
    if (shard_id > 0 && shard.id() > shard_id && shard.creation_version() != 0) {
      later_ids.insert(shard.id());
    }
  }
  return successor_ids.size() > 1 ? successor_ids : later_ids;
}

}  // namespace

StatusOr<uint64_t> GetJobId(const EndpointCall& call) {
  const std::string* const text = call.parameters.FindValue("job");
  if (text == nullptr) return call.runtime.random() | 1;
  if (const uint64_t job_id = ParseHex64(*text).value_or(0); job_id != 0) return job_id;
  return MakeError(StatusCode::kInvalidArgument,
                   "parameter \"job\" is {}; expected 16 hexadecimal digits, not all zero",
                   QuoteText(*text));
}

EndpointResult VerifyReplicas(EndpointCall& call) {
  CO_RETURN_IF_ERROR(ReadBodyParameters(call, {}));
  CO_ASSIGN_OR_RETURN(const auto shard_id, call.parameters.GetInteger("shard", 0, UINT32_MAX));
  CO_ASSIGN_OR_RETURN(const uint64_t job_id, GetJobId(call));
  if (shard_id && SelectShards(*call.router.GetTopology(), shard_id).empty()) {
    CO_RETURN_IF_ERROR(co_await CheckShardExists(call.router, *shard_id));
  }
  const SharedTopology topology = call.router.GetTopology();
  const std::set<ShardId> shard_ids = SelectShards(*topology, shard_id);

  std::vector<ReplicaVerification> replicas;
  std::vector<Task<StatusOr<proto::VerifyResponse>>> replies;
  proto::VerifyRequest request;
  request.set_job_id(job_id);
  for (const proto::Shard& shard : topology->GetMessage().shards()) {
    if (!shard_ids.contains(shard.id())) continue;
    request.set_shard_id(shard.id());
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (replica.state() == proto::REPLICA_STATE_SEEDING) continue;  // It is incomplete.
      const proto::Process& node = *topology->FindProcess(replica.node_id());
      replicas.push_back({shard.id(), node.name(), proto::VerifyResponse()});
      replies.push_back(call.router.CallNode(kVerifyMethod, node, request, kCallTimeout));
    }
  }
  for (size_t index = 0; index < replicas.size(); ++index) {
    replicas[index].progress = co_await replies[index];
  }
  co_return MakeJsonResponse(RenderVerification(job_id, replicas));
}

EndpointResult ListQuarantine(EndpointCall& call) {
  const SharedTopology topology = call.router.GetTopology();
  const std::string* const node_name = call.parameters.FindValue("node");
  if (node_name != nullptr) CO_RETURN_IF_ERROR(FindNode(*topology, *node_name).status());

  std::list<std::pair<std::string, StatusOr<proto::ListQuarantineResponse>>> replies;
  TaskGroup tasks;
  for (const proto::Process& node : topology->GetMessage().processes()) {
    if (node.role() != proto::ROLE_NODE || (node_name != nullptr && node.name() != *node_name)) {
      continue;
    }
    auto& [name, response] = replies.emplace_back(node.name(), proto::ListQuarantineResponse());
    tasks.Spawn(FetchAllEntries(call, node, response));
  }
  co_await tasks.WaitForAll();
  Json entries = Json::array();
  Json unreachable_nodes = Json::array();
  for (const auto& [name, response] : replies) {
    if (!response.ok()) {
      unreachable_nodes.push_back({{"node", name}, {"error", GetMessage(response.status())}});
      continue;
    }
    for (const auto& entry : response->entries()) entries.push_back(RenderEntry(name, entry));
  }
  co_return MakeJsonResponse(
      {{"entries", std::move(entries)}, {"unreachable_nodes", std::move(unreachable_nodes)}});
}

EndpointResult InspectQuarantineEntry(EndpointCall& call) { return SalvageEntry(call, false); }

EndpointResult RestoreQuarantinedRows(EndpointCall& call) { return SalvageEntry(call, true); }

EndpointResult PurgeQuarantine(EndpointCall& call) {
  CO_RETURN_IF_ERROR(ReadBodyParameters(call, {"all", "allow_data_loss"}));
  CO_ASSIGN_OR_RETURN(const size_t is_all, call.parameters.GetChoice("all", {"false", "true"}));
  const std::string* const entry_id = call.parameters.FindValue("id");
  if ((entry_id != nullptr) == (is_all == 1)) {
    co_return MakeError(StatusCode::kInvalidArgument, R"(expected either "id" or "all": true)");
  }
  CO_ASSIGN_OR_RETURN(const size_t allows_data_loss,
                      call.parameters.GetChoice("allow_data_loss", {"false", "true"}));
  proto::PurgeQuarantineRequest request;
  request.set_allows_data_loss(allows_data_loss == 1);
  entry_id != nullptr ? request.set_entry_id(*entry_id) : request.set_is_all(true);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await CallNamedNode(call, kPurgeQuarantineMethod, request));
  Json entries = Json::array();
  for (const auto& entry : response.entries()) {
    entries.push_back(RenderEntry(*call.parameters.FindValue("node"), entry));
  }
  co_return MakeJsonResponse({{"entries", std::move(entries)}});
}

}  // namespace waybill
