// Decides whether the answering replicas of a shard still have every event that their journals
// list. Performs no I/O. journal/recovery-evidence.md has the argument.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "manifest/manifest.h"
#include "proto/recovery.pb.h"

namespace waybill {

struct PartAccount {
  // Together they have every listed event, except those of lost_parts.
  std::map<PartId, PartInfo> needed_parts;
  std::map<PartId, PartInfo> lost_parts;
  // The replicas whose journals list lost_parts.
  std::set<size_t> incomplete_replica_indexes;
};

class PartCensus {
 public:
  PartCensus(HashRange shard_range, int64_t cutoff_us,
             std::vector<proto::SurveyReplicaResponse> replicas);

  // The listed parts of which no intact copy is known. A part of which every one of several
  // replicas has a file counts as intact unread, so the work follows the lag, not the shard's size.
  std::vector<PartInfo> ListUnverifiedParts() const;
  // Makes these parts unverified, whatever files the replicas have.
  void DistrustFiles(const std::set<PartId>& ids);
  void AddVerifiedCopies(const proto::VerifyCopiesResponse& copies);
  // Counts the unverified level 0 parts in the journals of that replica as intact.
  void PresumeInserts(size_t replica_index);

  PartAccount AccountForParts() const;
  // The answers without the files that are not known to be intact. Those of needed_parts that are
  // only in segments or quarantines are added as files, so that the new manifest lists them.
  std::vector<proto::SurveyReplicaResponse> ListIntactFiles(
      const std::map<PartId, PartInfo>& needed_parts = {},
      bool includes_presumed_parts = true) const;
  const std::vector<proto::SurveyReplicaResponse>& GetReplicas() const { return replicas_; }

 private:
  struct Journal {
    size_t replica_index = 0;
    HashRange hash_range;
    LogIndex version = 0;
    std::vector<ManifestEntry> entries;  // Within the shard, and not expired.
  };

  bool HasIntactCopy(PartId id) const { return file_ids_.contains(id) || other_ids_.contains(id); }
  void AccountForRange(HashRange range, PartAccount& account) const;
  // Adds the parts of journal that have the rows of entry within range, if they are all intact.
  bool AddSubstitutes(const ManifestEntry& entry, HashRange range, const Journal& journal,
                      PartAccount& account) const;

  HashRange shard_range_;
  std::vector<proto::SurveyReplicaResponse> replicas_;
  std::vector<Journal> journals_;  // Newest first.
  std::set<PartId> file_ids_;
  std::set<PartId> other_ids_;
  std::set<PartId> presumed_ids_;  // A subset of other_ids_.
};

}  // namespace waybill
