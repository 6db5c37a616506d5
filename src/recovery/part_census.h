// Decides whether the answering replicas of a shard still have every event that their journals
// list, or that may have committed after those. Performs no I/O. journal/recovery-evidence.md has
// the argument.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "manifest/manifest.h"
#include "proto/recovery.pb.h"

namespace waybill {

struct PartAccount {
  // Together they have every event that may be acknowledged, except those of the parts below.
  std::map<PartId, PartInfo> needed_parts;
  std::map<PartId, PartInfo> lost_parts;
  // The replicas whose journals list lost_parts.
  std::set<size_t> incomplete_replica_indexes;
  // The insert parts that no journal lists, that may have had two holders, and that have no intact
  // copy. Each has the index of a replica with a damaged one.
  std::map<PartId, size_t> damaged_unlisted_parts;
};

class PartCensus {
 public:
  // absent_count is the number of the shard's other replicas.
  PartCensus(HashRange shard_range, int64_t cutoff_us,
             std::vector<proto::SurveyReplicaResponse> replicas, size_t absent_count = 0);

  // Adds those of log to the journals that are not newer.
  void AddPendingParts(const proto::InspectLogResponse& log);

  // The parts of which no intact copy is known. A part of which every one of several
  // replicas has a file counts as intact unread, so the work follows the lag, not the shard's size.
  std::vector<PartInfo> ListUnverifiedParts() const;
  // Makes these parts unverified, whatever files the replicas have.
  void DistrustFiles(const std::set<PartId>& ids);
  void AddVerifiedCopies(const proto::VerifyCopiesResponse& copies);

  // logs has the state of every coordinator from before the loss, and what they have stored. If the
  // newest journal lists the last insert of each, then no unlisted part was acknowledged, and none
  // needs to count the absent replicas as its holders.
  void ApplyCoordinatorStates(std::span<const proto::InspectLogResponse> logs);

  PartAccount AccountForParts() const;
  // The intact insert parts that any journal lists and none retires, if an unlisted part has
  // erasures. After a fork of the log, they may have the events that prove such an erasure's
  // failure.
  std::map<PartId, PartInfo> ListInsertsBesideErasures() const;
  // As Manifest::GetLosses.
  std::vector<ManifestEntry> ListAcceptedLosses() const;
  // Whether a journal lists or retires the part.
  bool IsJournaled(PartId id) const { return journaled_ids_.contains(id); }
  bool ExplainsPart(PartId id) const { return IsJournaled(id) || HasIntactCopy(id); }
  // Of the journals that overlap range.
  LogIndex FindHighestVersion(HashRange range) const;
  // The answers without the files that are not known to be intact. Those of needed_parts that are
  // only in segments or quarantines are added as files, so that the new manifest lists them.
  std::vector<proto::SurveyReplicaResponse> ListIntactFiles(
      const std::map<PartId, PartInfo>& needed_parts = {}) const;
  const std::vector<proto::SurveyReplicaResponse>& GetReplicas() const { return replicas_; }

 private:
  struct Journal {
    size_t replica_index = 0;
    HashRange hash_range;
    LogIndex version = 0;
    std::vector<ManifestEntry> entries;        // Within the shard, and not expired.
    std::vector<ManifestEntry> pending_parts;  // The same.
    std::vector<ManifestEntry> losses;         // The same.
  };

  struct UnlistedPart {
    std::optional<PartInfo> info;
    std::vector<size_t> replica_indexes;
  };

  bool IsRelevant(const ManifestEntry& entry) const {
    return entry.visible_range.Overlaps(shard_range_) && !entry.part.IsExpired(cutoff_us_);
  }
  void AddJournal(size_t replica_index, const proto::SurveyedJournal& surveyed);
  // Adds entries to the journals whose version is at most max_version.
  void AddPendingEntries(const google::protobuf::RepeatedPtrField<proto::ManifestEntry>& entries,
                         LogIndex max_version);

  bool IsLastInsertJournaled(const proto::InspectLogResponse& log) const;
  bool HasIntactCopy(PartId id) const { return file_ids_.contains(id) || other_ids_.contains(id); }
  void AccountForRange(HashRange range, PartAccount& account) const;
  // Adds the parts of journal that have the rows of entry within range, if they are all intact.
  bool AddSubstitutes(const ManifestEntry& entry, HashRange range, const Journal& journal,
                      PartAccount& account) const;

  HashRange shard_range_;
  int64_t cutoff_us_;
  size_t absent_count_;
  std::vector<proto::SurveyReplicaResponse> replicas_;
  std::vector<Journal> journals_;  // Newest first.
  std::set<PartId> journaled_ids_;
  std::map<PartId, UnlistedPart> unlisted_parts_;
  std::set<PartId> file_ids_;
  std::set<PartId> other_ids_;
};

}  // namespace waybill
