// Asks the fenced replicas for their journals and parts, and plans the manifests of a new epoch.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "manifest/topology.h"
#include "recovery/cluster_survey.h"
#include "recovery/part_census.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Parts that are outside the new manifests, and whose rows one of nodes must insert again.
struct ReinsertedParts {
  std::vector<proto::Process> nodes;
  std::map<PartId, PartInfo> parts;
};

struct ManifestPlan {
  std::map<ShardId, std::vector<ManifestEntry>> manifests;
  std::map<ShardId, ReinsertedParts> reinserted_parts;
  // One description for each cause for which acknowledged events would, or might, be missing.
  std::vector<std::string> losses;
};

class ReplicaSurvey {
 public:
  // timeout limits the retries of each request.
  ReplicaSurvey(Clock& clock, RpcClient& rpc, Duration timeout, bool allows_data_loss = false)
      : clock_(clock), rpc_(rpc), timeout_(timeout), allows_data_loss_(allows_data_loss) {}

  // topology is that of the new epoch. Its restoring replicas and the witnesses of survey must all
  // answer. last_inserts are those of the coordinators' InspectLogResponses.
  Task<StatusOr<ManifestPlan>> PlanManifests(const Topology& topology, const ClusterSurvey& survey,
                                             const std::vector<ManifestEntry>& last_inserts);
  // After the restores, fails with kDataLoss if a part was damaged or removed before its turn.
  Task<Status> CheckReinsertedParts(ManifestPlan plan, int64_t cutoff_us);
  // Reads the copies of each part, on nodes in this order, until one is intact. Returns the parts
  // without one. Fails if a node that may have one does not answer. A later PlanManifests
  // trusts no file of those parts unread.
  Task<StatusOr<std::vector<PartInfo>>> FindDamagedParts(ShardId shard_id,
                                                         std::vector<proto::Process> nodes,
                                                         std::vector<PartInfo> parts);

 private:
  // The journals of witnesses count, but not their copies.
  Task<StatusOr<PartCensus>> TakeCensus(HashRange range, int64_t cutoff_us,
                                        std::vector<proto::Process> nodes,
                                        std::vector<proto::Process> witnesses);
  // Returns the parts of last_inserts within range that are later than every journal of census, and
  // of which none of nodes has an intact copy.
  Task<StatusOr<std::vector<PartInfo>>> FindMissingInserts(
      HashRange range, int64_t cutoff_us, const std::vector<proto::Process>& nodes,
      const PartCensus& census, const std::vector<ManifestEntry>& last_inserts);
  // Fails with kUnimplemented if node runs release 1.
  Task<StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(const proto::Process& node,
                                                           std::vector<PartInfo> parts);
  // For release 1, which can only verify and heal a whole replica. Returns those of parts that it
  // then lacks.
  Task<StatusOr<std::vector<PartInfo>>> VerifyReplica(ShardId shard_id, const proto::Process& node,
                                                      std::vector<PartInfo> parts);
  // For release 1, which can read a part outside its manifest only from its quarantine. Erases the
  // intact ones from parts.
  Task<Status> InspectQuarantine(const proto::Process& node, std::map<PartId, PartInfo>& parts);
  template <typename Request, typename Response>
  Task<StatusOr<Response>> CallNode(Method<Request, Response> method, const proto::Process& node,
                                    Request request);

  Clock& clock_;
  RpcClient& rpc_;
  const Duration timeout_;
  const bool allows_data_loss_;
  // Constant, so that concurrent calls for one replica share its verification.
  const uint64_t verification_job_id_ = clock_.GetWallTimeUs() | 1;
  std::set<PartId> damaged_ids_;
};

}  // namespace waybill
