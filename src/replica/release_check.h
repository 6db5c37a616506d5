#pragma once

#include <set>
#include <vector>

#include "replica/peers/coordinator_session.h"
#include "replica/state/shard_state.h"

namespace waybill {

// Decides whether the parts of a retired replica may be deleted, as far as they have rows of shards
// that are now on other nodes. The release proves that only for its own instant, which a node that
// was down learns of much later. So this asks the coordinator and the current replicas again.
class ReleaseCheck {
 public:
  ReleaseCheck(NodeContext& context, CoordinatorSession& session, const ShardState& retired)
      : context_(context), session_(session), retired_(retired) {}

  bool IsComplete() const { return ListUncheckedParts().empty(); }
  // Makes one attempt. It clears each part whose rows two replicas hold, and quarantines one that
  // may hold rows which they all lack or whose loss was accepted. Any other part stays unchecked.
  Task<> CheckParts();

 private:
  enum class Verdict : uint8_t { kRedundant, kUnproven, kMissing, kLost };

  std::vector<ManifestEntry> ListUncheckedParts() const;
  std::vector<const proto::Shard*> ListRemoteShards(const Topology& topology) const;
  // Returns a verdict for each of parts.
  Task<StatusOr<std::vector<Verdict>>> JudgeParts(const Topology& topology,
                                                  const proto::Shard& shard,
                                                  std::vector<ManifestEntry> parts);
  static std::vector<Verdict> CompareParts(const std::vector<ManifestEntry>& parts,
                                           const Manifest& manifest,
                                           const std::vector<proto::ListPartsResponse>& lists);
  void QuarantinePart(PartId id, const QuarantineCause& cause);

  NodeContext& context_;
  CoordinatorSession& session_;
  const ShardState& retired_;
  std::set<PartId> checked_parts_;
};

}  // namespace waybill
