// The rules for a commit that do not depend on the manifest.
#pragma once

#include <vector>

#include "manifest/manifest.h"
#include "manifest/topology.h"
#include "proto/coordinator.pb.h"

namespace waybill {

inline constexpr int kMaxMergeInputCount = 4096;
inline constexpr int kMaxMergeOutputCount = 1024;

// The entries of a well-formed CommitRequest.
struct Commit {
  std::vector<ManifestEntry> added;   // With their levels and insert versions.
  std::vector<ManifestEntry> inputs;  // Empty for an insert or an attach.
  bool is_attach = false;

  bool IsInsert() const { return inputs.empty() && !is_attach; }
};

// Fails with kInvalidArgument unless request is a well-formed insert, merge or attach for shard.
// version is the index of the record that would hold it.
StatusOr<Commit> ParseCommit(const proto::CommitRequest& request, const proto::Shard& shard,
                             FormatVersions formats, LogIndex version);

}  // namespace waybill
