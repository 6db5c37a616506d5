#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <span>
#include <vector>

#include "manifest/manifest.h"
#include "manifest/topology.h"
#include "proto/recovery.pb.h"

namespace waybill {

// Chooses the manifests of a new epoch from the replicas' journals. Performs no I/O.
//
// For each hash it takes one journal, so no event is in two entries. It keeps a part only if it
// took it for all of the part's hashes: a node does not quarantine a part that one of its manifests
// lists, so it would not restore the rows that belong to another shard.
class EntrySelector {
 public:
  // Call it once for each shard, with the answers of the replicas that will restore the shard.
  void AddShard(HashRange shard_range, std::span<const proto::SurveyReplicaResponse> replicas);
  // Each entry is narrowed to its shard. Omits expired parts, and the shards without entries.
  std::map<ShardId, std::vector<ManifestEntry>> MakeManifests(const Topology& topology) const;

 private:
  using FileSet = absl::flat_hash_set<std::pair<PartId, uint64_t>>;  // With the byte counts.

  struct Candidate {
    ManifestEntry entry;
    uint64_t selected_hash_count = 0;  // Modulo 2^64.
  };

  static std::vector<ManifestEntry> SelectEntries(
      HashRange range, std::span<const proto::SurveyReplicaResponse> replicas,
      const FileSet& files);

  std::map<PartId, Candidate> candidates_;
};

}  // namespace waybill
