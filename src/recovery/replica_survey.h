// Asks the fenced replicas for their journals and parts, and plans the manifests of a new epoch.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "manifest/topology.h"
#include "recovery/part_census.h"
#include "rpc/rpc_client.h"

namespace waybill {

using EntriesByShard = std::map<ShardId, std::vector<ManifestEntry>>;

struct ManifestPlan {
  EntriesByShard manifests;
  // The other parts that may have acknowledged rows. A restoring replica has an intact copy of
  // each.
  EntriesByShard pending_parts;
  EntriesByShard accepted_losses;  // Of the earlier epochs.
  // One description for each cause for which acknowledged events would, or might, be missing.
  std::vector<std::string> losses;
  // The nodes of release 4.0 that have an insert part with erasures which no journal lists. They
  // would store those even if the request has failed.
  std::set<std::string> unchecked_node_names;
};

class ReplicaSurvey {
 public:
  // timeout limits the retries of each request.
  ReplicaSurvey(Clock& clock, RpcClient& rpc, Duration timeout)
      : clock_(clock), rpc_(rpc), timeout_(timeout) {}

  // topology is that of the new epoch, and its restoring replicas must all answer. logs are the
  // answers of the coordinators. If node_names is not empty, the plan has only the shards of those
  // nodes, and only its losses are valid.
  Task<StatusOr<ManifestPlan>> PlanManifests(const Topology& topology,
                                             std::span<const proto::InspectLogResponse> logs,
                                             std::set<std::string> node_names = {},
                                             bool are_coordinators_current = false);
  // Replaces the list on each restoring node of topology. Skips those of an earlier release.
  Task<Status> StorePendingParts(const Topology& topology, const EntriesByShard& pending_parts);
  // Reads the copies of each part, on nodes in this order, until one is intact. Returns the parts
  // without one. Fails if a node that may have one does not answer. A later PlanManifests
  // trusts no file of those parts unread.
  Task<StatusOr<std::vector<PartInfo>>> FindDamagedParts(std::vector<proto::Process> nodes,
                                                         std::vector<PartInfo> parts);

 private:
  Task<StatusOr<PartCensus>> TakeCensus(const Topology& topology, const proto::Shard& shard,
                                        std::span<const proto::InspectLogResponse> logs);
  Task<StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(const proto::Process& node,
                                                           std::vector<PartInfo> parts);
  Task<> StoreList(proto::Process node, proto::PendingPartList list, Status& error);
  template <typename Request, typename Response>
  Task<StatusOr<Response>> CallNode(Method<Request, Response> method, const proto::Process& node,
                                    Request request);

  Clock& clock_;
  RpcClient& rpc_;
  const Duration timeout_;
  std::set<PartId> damaged_ids_;
};

}  // namespace waybill
