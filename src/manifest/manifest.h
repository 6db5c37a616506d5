#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "common/status.h"
#include "manifest/proto_conversion.h"
#include "part/part_info.h"
#include "proto/topology.pb.h"

namespace waybill {

// proto/manifest.proto describes the fields.
struct ManifestEntry {
  PartInfo part;
  HashRange visible_range;
  uint32_t level = 0;
  VersionRange insert_versions{0, 0};
  uint64_t erasure_version = 0;

  bool IsWhollyVisible() const { return visible_range == part.hash_range; }
  // Whether a merge under cutoff_us keeps every row of the part.
  bool KeepsAllRows(int64_t cutoff_us) const {
    return IsWhollyVisible() && part.time_range.first >= cutoff_us;
  }

  bool operator==(const ManifestEntry&) const = default;
};

// The entry of a new part, all of whose rows are visible.
inline ManifestEntry MakeEntry(const PartInfo& part) { return {part, part.hash_range}; }

// entry is one that edit adds. An edit may hold inserts, merges and attaches, and only the rows of
// a merge were inserted before it.
inline bool IsMergeOutput(const ManifestEntry& entry, const proto::ShardEdit& edit) {
  return entry.insert_versions.last < edit.version();
}

ManifestEntry FromProto(const proto::ManifestEntry& entry);
void ToProto(const ManifestEntry& entry, proto::ManifestEntry* output);

// One shard's part list at one version. Performs no I/O.
class Manifest {
 public:
  using EntryMap = absl::btree_map<PartId, ManifestEntry>;

  // Version 0: nothing is known about the shard.
  Manifest() = default;
  explicit Manifest(const proto::ManifestSnapshot& snapshot);

  // The first version of shard, from the final versions of its predecessors: the entries that are
  // visible within its range, narrowed to that range, and a new head. They have one cutoff.
  static Manifest MakeSuccessor(std::span<const Manifest* const> predecessors,
                                const proto::Shard& shard);

  // Changes nothing and fails unless edit follows this version, its removed parts are live, and it
  // does not lower the cutoff.
  Status ApplyEdit(const proto::ShardEdit& edit);
  // Returns the error that ApplyEdit would return.
  Status CheckEdit(const proto::ShardEdit& edit) const;
  // Sets and deletes by key, without checks: the manifest may already reflect edit or later edits.
  void ReplayEdit(const proto::ShardEdit& edit);
  // Takes the version, the head, the cutoff and the losses of snapshot.
  void SetHeader(const proto::ManifestSnapshot& snapshot);
  // entries may be in any order. Skips those whose id is present.
  void AddEntries(std::span<const ManifestEntry> entries);
  void AddPendingParts(const google::protobuf::RepeatedPtrField<proto::ManifestEntry>& entries);
  proto::ManifestSnapshot MakeSnapshot() const;
  // Sets the fields other than entries and pending_parts.
  void FillHeader(proto::ManifestSnapshot& snapshot) const;

  LogIndex GetVersion() const { return version_; }
  // The id of the last inserted part, whose creator is the shard's current writer. Never reused.
  PartId GetHead() const { return head_; }
  LogIndex GetHeadVersion() const { return head_version_; }
  // No row that was inserted in this epoch has a higher one.
  uint64_t GetHeadCommitVersion() const { return head_commit_version_; }
  uint64_t GetHeadOrderVersion() const { return head_order_version_; }
  // When a row up to this one was inserted, the shard had no acknowledged part left to reinsert
  // from this epoch.
  uint64_t GetConfirmedCommitVersion() const { return confirmed_commit_version_; }
  LogIndex GetFeedStartVersion() const { return feed_start_version_; }
  const EntryMap& GetEntries() const { return entries_; }
  // The pointer is valid until the next edit.
  const ManifestEntry* FindEntry(PartId id) const;
  // See accepted_loss.h.
  const std::vector<ManifestEntry>& GetLosses() const { return losses_; }
  // See pending_parts.h.
  const EntryMap& GetPendingParts() const { return pending_parts_; }

  int64_t GetCutoff() const { return cutoff_us_; }
  // If false, an edit to cutoff_us takes constant time. Otherwise it visits every entry.
  bool MayHaveExpiredEntries(int64_t cutoff_us) const { return min_last_time_us_ < cutoff_us; }
  // The parts that an edit to cutoff_us drops.
  std::vector<PartId> ListExpiredParts(int64_t cutoff_us) const;

 private:
  // The ids between the entry that was set last and the next one. A writer's ids ascend, so its
  // next part is in this gap, and needs no search of the tree. A copy starts without a gap, since
  // it cannot share the iterator.
  struct IdGap {
    IdGap() = default;
    IdGap(const IdGap& /*other*/) {}
    IdGap& operator=(const IdGap& /*other*/) {
      Clear();
      return *this;
    }

    void Clear() { lower_id = upper_id = {}; }
    bool Contains(PartId id) const { return lower_id < id && id < upper_id; }

    PartId lower_id;
    PartId upper_id;
    EntryMap::iterator upper_entry;
  };

  void SetEntry(const ManifestEntry& entry);
  // Fastest if entry has the highest id. Has no effect if its id is present.
  void AppendEntry(const ManifestEntry& entry);
  void SetLosses(const google::protobuf::RepeatedPtrField<proto::ManifestEntry>& losses);
  void SetCutoff(int64_t cutoff_us);

  LogIndex version_ = 0;
  PartId head_;
  LogIndex head_version_ = 0;
  uint64_t head_commit_version_ = 0;
  uint64_t head_order_version_ = 0;
  uint64_t confirmed_commit_version_ = 0;
  LogIndex feed_start_version_ = 0;
  int64_t cutoff_us_ = kNoCutoff;
  // At most the last event time of each entry. A day's parts all end near its end, so the entries
  // are rarely scanned, and need no index by time.
  int64_t min_last_time_us_ = TimeRange().last;
  std::vector<ManifestEntry> losses_;
  EntryMap pending_parts_;
  EntryMap entries_;
  IdGap gap_;  // Cleared by any other change of entries_.
};

}  // namespace waybill
