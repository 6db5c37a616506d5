// The endpoint that accepts the loss of parts of which no replica has an intact copy. The gateway
// keeps no state: a request that repeats the job and the parts continues where the last one ended.
#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "event/json_text.h"
#include "event/timestamp.h"
#include "gateway/read_request.h"
#include "gateway/salvage_counts.h"
#include "gateway/shard_lookup.h"
#include "manifest/accepted_loss.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

// Below the default attempt timeout of the command line.
constexpr Duration kCallTimeout = 8s;
constexpr Duration kPollInterval = 20ms;

struct LostEntries {
  std::vector<ManifestEntry> live;
  // Their salvage has not finished, or a recovery has found no intact copy.
  std::map<PartId, ManifestEntry> pending;

  size_t GetCount() const { return live.size() + pending.size(); }
};

// Moves "parts" to the result, and the other members of the JSON body to call.parameters.
StatusOr<std::set<PartId>> ReadLossBody(EndpointCall& call) {
  JsonReader reader;
  std::set<PartId> ids;
  const auto add_part_id = [&](JsonValue& element) {
    std::string_view text;
    RETURN_IF_ERROR(ReadParameterText(reader, element, text));
    const std::optional<PartId> id = ParsePartId(text);
    if (!id) return MakeError(StatusCode::kInvalidArgument, "{} is not a part id", QuoteText(text));
    ids.insert(*id);
    return OkStatus();
  };
  RETURN_IF_ERROR(ReadJsonBody(call, reader, {"parts", "confirm", "dry_run"},
                               [&](std::string_view key, JsonValue& value) {
                                 return key == "parts" ? reader.ReadElements(value, add_part_id)
                                                       : AddBooleanParameter(call, key, value);
                               }));
  if (ids.size() <= kMaxAcceptedPartCount && call.parameters.FindValue("parts") == nullptr) {
    return ids;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   R"("parts" must be an array of at most {} ids in the body)",
                   kMaxAcceptedPartCount);
}

// Asks every replica, including those that are seeding or leaving. Fails if one does not answer, or
// holds one of named_ids. Without named_ids, it returns the live parts that all of them lack, and
// the pending ones.
Task<StatusOr<LostEntries>> FindLostParts(Router& router, const Topology& topology,
                                          const proto::Shard& shard,
                                          const std::set<PartId>& named_ids) {
  proto::ListPartsRequest request;
  request.set_shard_id(shard.id());
  std::map<PartId, int> missing_counts;
  LostEntries lost;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    const proto::Process& node = *topology.FindProcess(replica.node_id());
    const auto list = co_await router.CallNode(kListPartsMethod, node, request, kCallTimeout);
    if (!list.ok()) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "node {} may hold a copy, and did not answer ({}); start it, with an "
                          "empty data directory if its disk is lost",
                          QuoteText(node.name()), list.status());
    }
    for (const proto::ManifestEntry& entry : list->pending_parts()) {
      const PartId id = FromProto(entry.id());
      if (named_ids.empty() ? lost.GetCount() < kMaxAcceptedPartCount : named_ids.contains(id)) {
        lost.pending.emplace(id, FromProto(entry));
      }
    }
    for (const proto::ListedPart& part : list->parts()) {
      const PartId id = FromProto(part.entry().id());
      if (named_ids.empty() ? !part.is_missing() : !named_ids.contains(id)) continue;
      if (!part.is_missing()) {
        co_return MakeError(StatusCode::kInvalidArgument,
                            "node {} holds part {}; `waybill verify` checks whether it is intact",
                            QuoteText(node.name()), id);
      }
      if (++missing_counts[id] == shard.replicas_size() &&
          lost.GetCount() < kMaxAcceptedPartCount) {
        lost.live.push_back(FromProto(part.entry()));
      }
    }
  }
  if (named_ids.empty() || lost.live.size() == missing_counts.size()) co_return lost;
  co_return MakeError(StatusCode::kUnavailable, "a replica of shard {} is catching up", shard.id());
}

// Returns the shard's accepted losses. With should_check_directory it fails if a replica has a file
// that it cannot use yet, such as a copy from a backup that belongs to root.
Task<StatusOr<std::vector<ManifestEntry>>> FetchLosses(Router& router, const Topology& topology,
                                                       const proto::Shard& shard,
                                                       bool should_check_directory) {
  proto::DescribeLossesRequest request;
  request.set_shard_id(shard.id());
  request.set_should_check_directory(should_check_directory);
  std::vector<ManifestEntry> losses;
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    const proto::Process& node = *topology.FindProcess(replica.node_id());
    const auto response =
        co_await router.CallNode(kDescribeLossesMethod, node, request, kCallTimeout);
    CO_RETURN_IF_ERROR(AddContext(response.status(), "node " + QuoteText(node.name())));
    if (!response->file_errors().empty()) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "node {} may have a copy that it cannot use yet ({}); complete the file "
                          "and give it to the node's user, or remove it",
                          QuoteText(node.name()), response->file_errors(0));
    }
    losses.clear();
    for (const proto::ManifestEntry& loss : response->losses()) losses.push_back(FromProto(loss));
  }
  co_return losses;
}

// Inserts the readable rows of the copies, which the duplicate check refuses for as long as the
// lost parts are live. Any node may have one, since a quarantine stays when its replica moves. Sets
// "finished", "salvaged_events", "unconfirmed_events" and "failures" in document. Returns whether
// the replicas have inserted all that they can.
Task<StatusOr<bool>> SalvageCopies(Router& router, const Topology& topology,
                                   const proto::Shard& shard, const std::set<PartId>& lost_ids,
                                   const std::vector<ManifestEntry>& losses,
                                   const LostEntries& lost, uint64_t job_id, Json& document) {
  proto::SalvageRequest request;
  request.set_job_id(job_id);
  request.set_should_insert(true);
  *request.mutable_hash_range() = shard.hash_range();
  for (const PartId id : lost_ids) ToProto(id, request.add_lost_parts());
  // The rows of another loss must not count as salvaged ones of lost_ids.
  for (const ManifestEntry& loss : losses) {
    const auto is_other_loss_in_range = [&](const ManifestEntry& other) {
      return !lost_ids.contains(other.part.id) &&
             other.visible_range.Overlaps(loss.visible_range) &&
             other.part.time_range.Overlaps(loss.part.time_range);
    };
    if (std::ranges::none_of(losses, is_other_loss_in_range)) ToProto(loss, request.add_losses());
  }

  std::vector<std::pair<const proto::Process*, Task<StatusOr<proto::SalvageResponse>>>> replies;
  for (const proto::Process& node : topology.GetMessage().processes()) {
    if (node.role() != proto::ROLE_NODE || node.rpc_address().empty()) continue;
    replies.emplace_back(&node, router.CallNode(kSalvageLossMethod, node, request, kCallTimeout));
  }
  SalvageCounts counts;
  std::map<PartId, uint64_t> readable_counts;  // Of the best copy of each pending part.
  bool is_finished = true;
  bool has_retryable_error = false;
  for (auto& [node, reply] : replies) {
    const StatusOr<proto::SalvageResponse> progress = co_await reply;
    const Status& status = progress.status();
    const bool is_replica = FindAssignment(shard, node->id()) != nullptr;
    if (IsRetryable(status) && is_replica) {
      co_return AddContext(status, "node " + QuoteText(node->name()));
    }
    std::string error(GetMessage(status));
    if (progress.ok()) {
      counts.inserted_count += progress->inserted_count();
      counts.unconfirmed_count += progress->unconfirmed_count();
      is_finished &= progress->is_finished();
      has_retryable_error |= is_replica && progress->is_error_retryable();
      error = progress->error();
      for (const proto::SalvagedCopy& copy : progress->copies()) {
        if (!lost.pending.contains(FromProto(copy.id()))) continue;
        uint64_t& count = readable_counts[FromProto(copy.id())];
        count = std::max(count, copy.row_count());
      }
    }
    if (!error.empty()) document["failures"].push_back(fmt::format("{}: {}", node->name(), error));
  }
  for (const auto& [id, count] : readable_counts) counts.readable_count += count;
  document["salvaged_events"] = counts.CountSalvagedRows();
  document["unconfirmed_events"] = counts.CountUnconfirmedRows();
  document["finished"] = is_finished;
  co_return is_finished && !has_retryable_error;
}

// Nothing tells apart the rows of losses whose ranges overlap, so a second job inserts those, and
// sets "other_salvaged_events". Returns as SalvageCopies does.
Task<StatusOr<bool>> SalvageAllLosses(Router& router, const Topology& topology,
                                      const proto::Shard& shard, const std::set<PartId>& lost_ids,
                                      const LostEntries& lost, uint64_t job_id, Json& document) {
  CO_ASSIGN_OR_RETURN(const auto losses, co_await FetchLosses(router, topology, shard, false));
  CO_ASSIGN_OR_RETURN(
      const bool is_salvaged,
      co_await SalvageCopies(router, topology, shard, lost_ids, losses, lost, job_id, document));
  std::set<PartId> all_ids = lost_ids;
  for (const ManifestEntry& loss : losses) all_ids.insert(loss.part.id);
  if (!is_salvaged || all_ids == lost_ids) co_return is_salvaged;
  Json other = {{"failures", Json::array()}};
  CO_ASSIGN_OR_RETURN(
      const bool is_complete,
      co_await SalvageCopies(router, topology, shard, all_ids, losses, {}, job_id, other));
  document["other_salvaged_events"] = other["salvaged_events"];
  document["finished"] = other["finished"];
  if (document["failures"].empty()) document["failures"] = other["failures"];
  co_return is_complete;
}

// The replicas apply the lost erasures that they have in memory once more, to the rows that other
// nodes have salvaged since. Returns as SalvageCopies does.
Task<StatusOr<bool>> SalvageErasures(Router& router, const Topology& topology,
                                     const proto::Shard& shard, const LostEntries& lost,
                                     uint64_t job_id, Json& document) {
  std::set<PartId> ids;
  for (const auto& [id, entry] : lost.pending) {
    if (HasErasureRows(entry.part)) ids.insert(id);
  }
  if (ids.empty()) co_return true;
  Json result = {{"failures", Json::array()}};
  CO_ASSIGN_OR_RETURN(const bool is_complete, co_await SalvageCopies(router, topology, shard, ids,
                                                                     {}, {}, ~job_id, result));
  document["finished"] = result["finished"];
  if (document["failures"].empty()) document["failures"] = result["failures"];
  co_return is_complete;
}

// Returns once no replica refuses reads for those parts.
Task<Status> ResolvePendingParts(EndpointCall& call, const Topology& topology,
                                 const proto::Shard& shard, LostEntries lost) {
  proto::ResolvePartsRequest request;
  request.set_shard_id(shard.id());
  request.set_epoch(GetEpoch(topology.GetVersion()));
  request.set_is_loss(true);
  std::set<PartId> ids;
  for (const auto& [id, entry] : lost.pending) {
    ids.insert(id);
    ToProto(id, request.add_parts());
  }
  CO_RETURN_IF_ERROR((co_await call.router.CallCoordinator(kResolvePartsMethod, request)).status());
  Clock& clock = call.runtime.clock;
  for (const TimePoint deadline = clock.GetTime() + kCallTimeout; clock.GetTime() < deadline;) {
    CO_ASSIGN_OR_RETURN(lost, co_await FindLostParts(call.router, topology, shard, ids));
    if (lost.pending.empty()) co_return OkStatus();
    co_await SleepFor(clock, kPollInterval);
  }
  co_return MakeError(StatusCode::kUnavailable, "a replica of shard {} is catching up", shard.id());
}

Json RenderLoss(ShardId shard_id, uint64_t job_id, const LostEntries& lost) {
  std::vector<ManifestEntry> entries = lost.live;
  for (const auto& [id, entry] : lost.pending) entries.push_back(entry);
  Json parts = Json::array();
  uint64_t row_count = 0;
  for (const ManifestEntry& entry : entries) {
    row_count += entry.part.row_count;
    parts.push_back({{"id", FormatPartId(entry.part.id)},
                     {"events", entry.part.row_count},
                     {"first_time", FormatTimestamp(entry.part.time_range.first)},
                     {"last_time", FormatTimestamp(entry.part.time_range.last)},
                     {"first_hash", fmt::format("{:016x}", entry.visible_range.first)},
                     {"last_hash", fmt::format("{:016x}", entry.visible_range.last)}});
    if (HasErasureRows(entry.part)) parts.back()["has_erasures"] = true;
  }
  return {{"shard", shard_id},
          {"parts", std::move(parts)},
          {"events", row_count},
          {"job", fmt::format("{:016x}", job_id)},
          {"finished", false},
          {"salvaged_events", 0},
          {"unconfirmed_events", 0},
          {"failures", Json::array()},
          {"removed_parts", Json::array()}};
}

}  // namespace

EndpointResult AcceptLoss(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(const std::set<PartId> named_ids, ReadLossBody(call));
  const Parameters& parameters = call.parameters;
  CO_ASSIGN_OR_RETURN(const bool is_confirmed, parameters.GetChoice("confirm", {"false", "true"}));
  CO_ASSIGN_OR_RETURN(const bool is_dry_run, parameters.GetChoice("dry_run", {"false", "true"}));
  CO_ASSIGN_OR_RETURN(const uint64_t job_id, GetJobId(call));
  CO_ASSIGN_OR_RETURN(const auto shard_id, parameters.GetInteger("shard", 0, UINT32_MAX));
  if (!shard_id || (named_ids.empty() && is_confirmed && !is_dry_run)) {
    co_return absl::InvalidArgumentError(R"("shard" is required, and with "confirm" also "parts")");
  }
  CO_RETURN_IF_ERROR(co_await CheckShardExists(call.router, *shard_id));
  const SharedTopology topology = call.router.GetTopology();
  const proto::Shard& shard = *topology->FindShard(*shard_id);
  CO_ASSIGN_OR_RETURN(const LostEntries lost,
                      co_await FindLostParts(call.router, *topology, shard, named_ids));
  if (lost.GetCount() < named_ids.size() && parameters.FindValue("job") == nullptr) {
    co_return MakeError(StatusCode::kNotFound,
                        "{} of the parts are not in the manifest of shard {}",
                        named_ids.size() - lost.GetCount(), shard.id());
  }
  Json document = RenderLoss(shard.id(), job_id, lost);
  if (is_dry_run || !lost.live.empty()) {
    CO_ASSIGN_OR_RETURN(const auto losses,
                        co_await FetchLosses(call.router, *topology, shard, !lost.live.empty()));
    for (const ManifestEntry& loss : losses) {
      if (lost.pending.contains(loss.part.id)) continue;
      document["removed_parts"].push_back(FormatPartId(loss.part.id));
    }
  }
  if (is_dry_run) co_return MakeJsonResponse(document);
  // A coordinator of an older release would accept it.
  if (!lost.live.empty()) CO_RETURN_IF_ERROR(topology->CheckFeature(kAcceptLossFeature));
  if (!is_confirmed) {
    co_return MakeErrorResponse(
        409, R"(nothing was changed; to remove these parts for good, add "confirm": true)",
        document);
  }
  if (lost.live.empty()) {
    CO_ASSIGN_OR_RETURN(bool is_salvaged,
                        co_await SalvageAllLosses(call.router, *topology, shard, named_ids, lost,
                                                  job_id, document));
    if (is_salvaged) {
      CO_ASSIGN_OR_RETURN(is_salvaged, co_await SalvageErasures(call.router, *topology, shard, lost,
                                                                job_id, document));
    }
    if (is_salvaged && !lost.pending.empty()) {
      CO_RETURN_IF_ERROR(co_await ResolvePendingParts(call, *topology, shard, lost));
    }
    co_return MakeJsonResponse(document);
  }
  proto::AcceptLossRequest request;
  request.set_shard_id(shard.id());
  request.set_membership_version(shard.membership_version());
  for (const ManifestEntry& entry : lost.live) ToProto(entry.part.id, request.add_parts());
  CO_RETURN_IF_ERROR((co_await call.router.CallCoordinator(kAcceptLossMethod, request)).status());
  co_return MakeJsonResponse(document);
}

}  // namespace waybill
