// Finds the ties of given rows in the quarantines of all nodes.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "gateway/router.h"
#include "storage/quarantine.h"

namespace waybill {

// The first release whose nodes look up ties for another node.
inline constexpr ClusterVersion kTieLookupVersion = 3;

// Answers from the rows of entries that still verify. Blocks.
StatusOr<proto::QuarantinedTiesResponse> FindQuarantinedTies(
    FileSystem& file_system, const std::vector<QuarantineEntry>& entries,
    const proto::QuarantinedTiesRequest& request);

// Asks the nodes. It skips those of older releases, which cannot answer.
class QuarantinedTieClient {
 public:
  explicit QuarantinedTieClient(Router& router) : router_(router) {}

  // A tie may occur several times, and with different versions.
  Task<std::vector<proto::StoredTie>> FetchTies(proto::QuarantinedTiesRequest request);
  // Unless it is OK, the results lack the ties of a node, which is not asked again.
  const Status& GetError() const { return error_; }

 private:
  Task<> AddTiesOfNode(const proto::Process& node, const proto::QuarantinedTiesRequest& request,
                       std::vector<proto::StoredTie>& ties);

  Router& router_;
  std::set<NodeId> failed_node_ids_;
  Status error_;
};

}  // namespace waybill
