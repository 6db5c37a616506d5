#include "recovery/part_census.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "recovery/hash_range_set.h"

namespace waybill {

PartCensus::PartCensus(HashRange shard_range, int64_t cutoff_us,
                       std::vector<proto::SurveyReplicaResponse> replicas)
    : shard_range_(shard_range), replicas_(std::move(replicas)) {
  std::map<std::pair<PartId, uint64_t>, size_t> file_counts;
  for (const proto::SurveyReplicaResponse& replica : replicas_) {
    for (const auto& file : replica.files())
      ++file_counts[{FromProto(file.id()), file.byte_count()}];
  }
  const size_t required_file_count = std::max<size_t>(replicas_.size(), 2);
  for (size_t index = 0; index < replicas_.size(); ++index) {
    for (const proto::SurveyedJournal& surveyed : replicas_[index].journals()) {
      Journal journal{index, FromProto(surveyed.hash_range()), surveyed.manifest().version()};
      for (const proto::ManifestEntry& message : surveyed.manifest().entries()) {
        const ManifestEntry entry = FromProto(message);
        const PartInfo& part = entry.part;
        if (!entry.visible_range.Overlaps(shard_range) || part.IsExpired(cutoff_us)) continue;
        journal.entries.push_back(entry);
        if (file_counts[{part.id, part.byte_count}] == required_file_count)
          file_ids_.insert(part.id);
      }
      journals_.push_back(std::move(journal));
    }
  }
  std::ranges::stable_sort(journals_, std::greater(), &Journal::version);
}

std::vector<PartInfo> PartCensus::ListUnverifiedParts() const {
  std::set<PartId> ids;
  std::vector<PartInfo> parts;
  for (const Journal& journal : journals_) {
    for (const ManifestEntry& entry : journal.entries) {
      const PartId id = entry.part.id;
      if (!HasIntactCopy(id) && ids.insert(id).second) parts.push_back(entry.part);
    }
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

void PartCensus::PresumeInserts(size_t replica_index) {
  for (const Journal& journal : journals_) {
    if (journal.replica_index != replica_index) continue;
    for (const ManifestEntry& entry : journal.entries) {
      if (entry.level != 0 || HasIntactCopy(entry.part.id)) continue;
      other_ids_.insert(entry.part.id);
      presumed_ids_.insert(entry.part.id);
    }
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
  return account;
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
    const std::map<PartId, PartInfo>& needed_parts, bool includes_presumed_parts) const {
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
    if (presumed_ids_.contains(id) && !includes_presumed_parts) continue;
    proto::PartFile& file = *replicas.front().add_files();
    ToProto(id, file.mutable_id());
    file.set_byte_count(part.byte_count);
  }
  return replicas;
}

}  // namespace waybill
