#include "recovery/entry_selector.h"

#include "recovery/hash_range_set.h"

namespace waybill {
namespace {

// Modulo 2^64.
uint64_t CountHashes(HashRange range) { return range.last - range.first + 1; }

double EstimateRowCount(const PartInfo& part, HashRange range) {
  const auto get_width = [](HashRange hashes) { return double(hashes.last - hashes.first) + 1; };
  return double(part.row_count) * get_width(part.hash_range.Intersect(range)) /
         get_width(part.hash_range);
}

}  // namespace

// Of the journals that cover range, takes the one with the most rows in files, and on a tie the
// newest, whose parts have the most copies.
std::vector<ManifestEntry> EntrySelector::SelectEntries(
    HashRange range, std::span<const proto::SurveyReplicaResponse> replicas, const FileSet& files) {
  std::vector<ManifestEntry> selected;
  std::pair<double, LogIndex> selected_rank;
  for (const proto::SurveyReplicaResponse& replica : replicas) {
    for (const proto::SurveyedJournal& journal : replica.journals()) {
      if (!FromProto(journal.hash_range()).Contains(range)) continue;
      std::vector<ManifestEntry> entries;
      double row_count = 0;
      for (const proto::ManifestEntry& message : journal.manifest().entries()) {
        const ManifestEntry entry = FromProto(message);
        const PartInfo& part = entry.part;
        if (part.hash_range.Overlaps(range) &&
            files.contains(std::pair(part.id, part.byte_count))) {
          entries.push_back(entry);
          row_count += EstimateRowCount(part, range);
        }
      }
      const std::pair rank(row_count, journal.manifest().version());
      if (rank <= selected_rank) continue;
      selected = std::move(entries);
      selected_rank = rank;
    }
  }
  return selected;
}

void EntrySelector::AddShard(HashRange shard_range,
                             std::span<const proto::SurveyReplicaResponse> replicas) {
  FileSet files;
  std::vector<HashRange> journal_ranges;
  for (const proto::SurveyReplicaResponse& replica : replicas) {
    for (const proto::PartFile& file : replica.files()) {
      files.emplace(FromProto(file.id()), file.byte_count());
    }
    for (const proto::SurveyedJournal& journal : replica.journals()) {
      journal_ranges.push_back(FromProto(journal.hash_range()));
    }
  }
  for (const HashRange range : PartitionRange(shard_range, journal_ranges)) {
    for (const ManifestEntry& entry : SelectEntries(range, replicas, files)) {
      Candidate& candidate = candidates_.try_emplace(entry.part.id, Candidate{entry}).first->second;
      // The branches of a forked log can give one id to two parts.
      if (candidate.entry.part != entry.part) continue;
      candidate.selected_hash_count += CountHashes(entry.part.hash_range.Intersect(range));
    }
  }
}

std::map<ShardId, std::vector<ManifestEntry>> EntrySelector::MakeManifests(
    const Topology& topology) const {
  std::map<ShardId, std::vector<ManifestEntry>> manifests;
  for (const auto& [id, candidate] : candidates_) {
    const HashRange range = candidate.entry.part.hash_range;
    if (candidate.selected_hash_count != CountHashes(range)) continue;
    if (candidate.entry.part.IsExpired(topology.GetCutoff())) continue;
    const size_t last_index = topology.GetShardIndex(range.last);
    for (size_t index = topology.GetShardIndex(range.first); index <= last_index; ++index) {
      const proto::Shard& shard = topology.GetMessage().shards(int(index));
      manifests[shard.id()].emplace_back(candidate.entry).visible_range =
          range.Intersect(FromProto(shard.hash_range()));
    }
  }
  return manifests;
}

}  // namespace waybill
