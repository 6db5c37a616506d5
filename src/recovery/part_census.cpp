#include "recovery/part_census.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "manifest/accepted_loss.h"
#include "manifest/quorum.h"
#include "part/erasure_set.h"
#include "recovery/hash_range_set.h"

namespace waybill {

PartCensus::PartCensus(HashRange shard_range, int64_t cutoff_us,
                       std::vector<proto::SurveyReplicaResponse> replicas, size_t absent_count)
    : shard_range_(shard_range),
      cutoff_us_(cutoff_us),
      absent_count_(absent_count),
      replicas_(std::move(replicas)) {
  std::map<std::pair<PartId, uint64_t>, size_t> file_counts;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    const proto::SurveyReplicaResponse& replica = replicas_[index];
    for (const auto& file : replica.files())
      ++file_counts[{FromProto(file.id()), file.byte_count()}];
    for (const proto::SurveyedJournal& journal : replica.journals()) AddJournal(index, journal);
    for (const proto::PartId& id : replica.undescribed_parts()) {
      unlisted_parts_[FromProto(id)].replica_indexes.push_back(index);
    }
    for (const proto::ManifestEntry& entry : replica.unlisted_parts()) {
      UnlistedPart& part = unlisted_parts_[FromProto(entry.id())];
      part.info = FromProto(entry).part;
      part.replica_indexes.push_back(index);
    }
  }
  for (const proto::SurveyReplicaResponse& replica : replicas_) {
    const proto::PendingPartList& list = replica.pending_part_list();
    for (const proto::PendingPartList::Shard& shard : list.shards()) {
      AddPendingEntries(shard.parts(), GetFirstIndex(list.epoch() + 1) - 1);
    }
  }
  std::erase_if(unlisted_parts_, [this](const auto& element) {
    const std::optional<PartInfo>& info = element.second.info;
    return journaled_ids_.contains(element.first) || (info && info->IsExpired(cutoff_us_));
  });
  std::ranges::stable_sort(journals_, std::greater(), &Journal::version);
  const size_t required_file_count = std::max<size_t>(replicas_.size(), 2);
  for (const Journal& journal : journals_) {
    for (const ManifestEntry& entry : journal.entries) {
      const PartInfo& part = entry.part;
      if (file_counts[{part.id, part.byte_count}] == required_file_count) file_ids_.insert(part.id);
    }
  }
}

void PartCensus::AddJournal(size_t replica_index, const proto::SurveyedJournal& surveyed) {
  const Manifest manifest(surveyed.manifest());
  Journal& journal = journals_.emplace_back(replica_index, FromProto(surveyed.hash_range()),
                                            manifest.GetVersion());
  for (const proto::PartId& id : surveyed.retired_parts()) journaled_ids_.insert(FromProto(id));
  for (const auto& [id, entry] : manifest.GetEntries()) {
    journaled_ids_.insert(id);
    if (IsRelevant(entry)) journal.entries.push_back(entry);
  }
  for (const ManifestEntry& loss : manifest.GetLosses()) {
    if (IsRelevant(loss)) journal.losses.push_back(loss);
  }
  for (const auto& [id, entry] : manifest.GetPendingParts()) {
    journaled_ids_.insert(id);
    if (IsRelevant(entry) && !MayHoldLostRows(manifest.GetLosses(), entry)) {
      journal.pending_parts.push_back(entry);
    }
  }
}

void PartCensus::AddPendingParts(const proto::InspectLogResponse& log) {
  AddPendingEntries(log.pending_parts(), log.state_index());
}

void PartCensus::AddPendingEntries(
    const google::protobuf::RepeatedPtrField<proto::ManifestEntry>& entries, LogIndex max_version) {
  for (const proto::ManifestEntry& message : entries) {
    const ManifestEntry entry = FromProto(message);
    for (Journal& journal : journals_) {
      if (IsRelevant(entry) && journal.version <= max_version) {
        journal.pending_parts.push_back(entry);
      }
    }
  }
}

LogIndex PartCensus::FindHighestVersion(HashRange range) const {
  for (const Journal& journal : journals_) {
    if (journal.hash_range.Overlaps(range)) return journal.version;
  }
  return 0;
}

std::vector<PartInfo> PartCensus::ListUnverifiedParts() const {
  std::set<PartId> ids;
  std::vector<PartInfo> parts;
  const auto add_part = [&](const PartInfo& part) {
    if (!HasIntactCopy(part.id) && ids.insert(part.id).second) parts.push_back(part);
  };
  for (const Journal& journal : journals_) {
    for (const ManifestEntry& entry : journal.entries) add_part(entry.part);
    for (const ManifestEntry& entry : journal.pending_parts) add_part(entry.part);
  }
  for (const auto& [id, part] : unlisted_parts_) {
    if (part.info) add_part(*part.info);
  }
  return parts;
}

void PartCensus::DistrustFiles(const std::set<PartId>& ids) {
  for (const PartId id : ids) file_ids_.erase(id);
}

void PartCensus::AddVerifiedCopies(const proto::VerifyCopiesResponse& copies) {
  for (const proto::PartId& id : copies.file_ids()) file_ids_.insert(FromProto(id));
  for (const proto::PartId& id : copies.other_ids()) other_ids_.insert(FromProto(id));
}

bool PartCensus::IsLastInsertJournaled(const proto::InspectLogResponse& log) const {
  const Journal& journal = journals_.front();
  // The log of an unconfirmed shard may itself be an old copy.
  const bool is_confirmed =
      std::ranges::any_of(log.topology().shards(), [&](const proto::Shard& shard) {
        return FromProto(shard.hash_range()) == shard_range_ &&
               std::ranges::count(log.confirmed_shard_ids(), shard.id()) > 0;
      });
  bool is_listed = false;
  for (const proto::ManifestEntry& message : log.last_inserts()) {
    const ManifestEntry entry = FromProto(message);
    if (!entry.visible_range.Overlaps(shard_range_)) continue;
    if (entry.insert_versions.last > journal.version) return false;
    // The versions of two branches do not compare.
    is_listed |= std::ranges::count(journal.entries, entry) > 0;
  }
  return !log.has_topology() || (is_confirmed && is_listed);
}

void PartCensus::ApplyCoordinatorStates(std::span<const proto::InspectLogResponse> logs) {
  if (!journals_.empty() && journals_.front().hash_range == shard_range_ &&
      std::ranges::any_of(logs, &proto::InspectLogResponse::has_topology) &&
      std::ranges::all_of(logs, std::bind_front(&PartCensus::IsLastInsertJournaled, this))) {
    absent_count_ = 0;
  }
}

PartAccount PartCensus::AccountForParts() const {
  std::vector<HashRange> journal_ranges;
  journal_ranges.reserve(journals_.size());
  for (const Journal& journal : journals_) journal_ranges.push_back(journal.hash_range);
  PartAccount account;
  for (const HashRange range : PartitionRange(shard_range_, journal_ranges)) {
    AccountForRange(range, account);
  }
  // A holder that has deleted its copy has journaled the merge, so the others never committed.
  for (const auto& [id, part] : unlisted_parts_) {
    if (!HasWriteQuorum(part.replica_indexes.size() + absent_count_)) continue;
    if (part.info && HasIntactCopy(id)) {
      account.needed_parts.emplace(id, *part.info);
    } else if (id.GetOrigin() != PartOrigin::kMerge) {
      account.damaged_unlisted_parts.emplace(id, part.replica_indexes.front());
    }
  }
  return account;
}

std::map<PartId, PartInfo> PartCensus::ListInsertsBesideErasures() const {
  std::map<PartId, PartInfo> parts;
  const auto has_erasures = [](const auto& element) {
    return element.second.info && HasErasureRows(*element.second.info);
  };
  if (std::ranges::none_of(unlisted_parts_, has_erasures)) return parts;
  for (const Journal& journal : journals_) {
    for (const ManifestEntry& entry : journal.entries) {
      const PartId id = entry.part.id;
      if (id.GetOrigin() == PartOrigin::kInsert && HasIntactCopy(id)) parts.emplace(id, entry.part);
    }
  }
  for (const proto::SurveyReplicaResponse& replica : replicas_) {
    for (const proto::SurveyedJournal& journal : replica.journals()) {
      for (const proto::PartId& id : journal.retired_parts()) parts.erase(FromProto(id));
    }
  }
  return parts;
}

std::vector<ManifestEntry> PartCensus::ListAcceptedLosses() const {
  std::vector<ManifestEntry> losses;
  for (const Journal& journal : journals_) {
    for (const ManifestEntry& loss : journal.losses) {
      if (std::ranges::count(losses, loss) == 0) AddLoss(loss, losses);
    }
  }
  return losses;
}

// A replica syncs its journal before it deletes a part, so none has deleted one of the newest.
void PartCensus::AccountForRange(HashRange range, PartAccount& account) const {
  auto journals = journals_ | std::views::filter([&](const Journal& journal) {
                    return journal.hash_range.Contains(range);
                  });
  if (journals.empty()) return;
  for (const ManifestEntry& entry : journals.front().entries) {
    if (!entry.visible_range.Overlaps(range)) continue;
    if (HasIntactCopy(entry.part.id)) {
      account.needed_parts.emplace(entry.part.id, entry.part);
    } else if (std::ranges::none_of(journals, [&](const Journal& journal) {
                 return AddSubstitutes(entry, range.Intersect(entry.visible_range), journal,
                                       account);
               })) {
      account.lost_parts.emplace(entry.part.id, entry.part);
      account.incomplete_replica_indexes.insert(journals.front().replica_index);
    }
  }
  for (const ManifestEntry& entry : journals.front().pending_parts) {
    if (!entry.visible_range.Overlaps(range)) continue;
    const bool is_intact = HasIntactCopy(entry.part.id);
    (is_intact ? account.needed_parts : account.lost_parts).emplace(entry.part.id, entry.part);
    if (!is_intact) account.incomplete_replica_indexes.insert(journals.front().replica_index);
  }
}

bool PartCensus::AddSubstitutes(const ManifestEntry& entry, HashRange range, const Journal& journal,
                                PartAccount& account) const {
  if (journal.version < entry.insert_versions.last) return false;
  std::map<PartId, PartInfo> parts;
  for (const ManifestEntry& other : journal.entries) {
    if (!other.insert_versions.Overlaps(entry.insert_versions) ||
        !other.visible_range.Overlaps(range) ||
        !other.part.time_range.Overlaps(entry.part.time_range)) {
      continue;
    }
    if (!HasIntactCopy(other.part.id)) return false;
    parts.emplace(other.part.id, other.part);
  }
  account.needed_parts.insert(parts.begin(), parts.end());
  return !parts.empty();
}

std::vector<proto::SurveyReplicaResponse> PartCensus::ListIntactFiles(
    const std::map<PartId, PartInfo>& needed_parts) const {
  std::vector<proto::SurveyReplicaResponse> replicas = replicas_;
  for (proto::SurveyReplicaResponse& replica : replicas) {
    auto& files = *replica.mutable_files();
    const auto is_unverified = [this](const auto& file) {
      return !file_ids_.contains(FromProto(file.id()));
    };
    files.erase(std::remove_if(files.begin(), files.end(), is_unverified), files.end());
  }
  for (const auto& [id, part] : needed_parts) {
    if (!other_ids_.contains(id)) continue;
    proto::PartFile& file = *replicas.front().add_files();
    ToProto(id, file.mutable_id());
    file.set_byte_count(part.byte_count);
  }
  return replicas;
}

}  // namespace waybill
