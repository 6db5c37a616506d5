// Compares the log of a waiting etcd member with what the rest of the cluster has seen.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/log/coordination_log.h"
#include "proto/etcd_directory.pb.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Asks the nodes whether a log has everything that they have acknowledged.
class LogVerifier {
 public:
  explicit LogVerifier(Runtime& runtime) : rpc_(runtime) {}

  // One node is enough, because its topology names the others.
  void AddNodeAddress(std::string_view address);

  // Succeeds if CheckCanResume does for any of tails, which is not empty. If only undecided parts
  // prevent that, it makes the nodes suspect the log.
  Task<Status> VerifyAnyTail(std::vector<etcd::LogTail> tails);

 private:
  Task<std::vector<proto::LogEvidence>> CollectEvidence(proto::LogEvidenceRequest request);

  RpcClient rpc_;
  std::set<std::string> node_addresses_;
};

// Returns whether log contains the record with this position and checksum. It does not if the other
// members have resumed without a record that this one has applied.
Task<StatusOr<bool>> IsPositionInLog(Runtime& runtime, CoordinationLog& log,
                                     proto::LogPosition position, uint64_t checksum);

}  // namespace waybill
