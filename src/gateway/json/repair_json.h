// The JSON documents of the verification and quarantine endpoints.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "common/ids.h"
#include "common/status.h"
#include "proto/repair.pb.h"

namespace waybill {

struct ReplicaVerification {
  ShardId shard_id = 0;
  std::string node_name;
  StatusOr<proto::VerifyResponse> progress;  // An error if the replica did not answer.
};

nlohmann::ordered_json RenderVerification(uint64_t job_id,
                                          std::span<const ReplicaVerification> replicas);
nlohmann::ordered_json RenderEntry(const std::string& node_name,
                                   const proto::ListedQuarantineEntry& entry);
nlohmann::ordered_json RenderSalvageProgress(const proto::SalvageRequest& request,
                                             const proto::SalvageResponse& progress);

}  // namespace waybill
