#pragma once

#include <map>
#include <set>
#include <vector>

#include "replica/state/part_index.h"
#include "replica/state/replica_options.h"

namespace waybill {

// Each class has its own merge loops, so that a large merge never holds up the small ones that
// keep the part count down. The values are bit indexes in proto::PeerState.
enum class MergeClass : uint8_t { kInsert, kSmall, kLarge };

uint64_t SumPartBytes(const PartIndex::PartList& parts);

// Puts first the parts, all of index, that MergePlanner is expected to choose last.
void SortByStability(PartIndex::PartList& parts, const PartIndex& index, const MergePolicy& policy,
                     TimePoint now);

// Chooses what to merge. Performs no I/O.
class MergePlanner {
 public:
  MergePlanner(const MergePolicy& policy, ShardId shard_id);

  // Returns the inputs of the most useful merge of merge_class, or nothing. Missing parts,
  // busy_parts and excluded_parts are never chosen. Skips the days that are unchanged since they
  // last had no merge.
  PartIndex::PartList PlanMerge(MergeClass merge_class, const PartIndex& index,
                                const std::set<PartId>& busy_parts, TimePoint now,
                                std::set<PartId> excluded_parts = {});
  // A part is rewritten once it has a row that expired cleanup_delay ago, if no merge is due.
  void SetCutoff(int64_t cutoff_us, Duration cleanup_delay, TimePoint now);
  // Of a merge whose inputs are not all insert parts, and total byte_count.
  MergeClass GetMergeClass(uint64_t byte_count) const;
  // The age of the oldest insert part at which they are all merged.
  Duration GetInsertMergeDelay(const PartIndex& index) const;
  // The size of the merged parts whose next merge is due. Visits only the days that have changed.
  uint64_t ComputeBacklogBytes(const PartIndex& index, TimePoint now);

 private:
  struct DayStamp {
    uint64_t revision = 0;
    bool is_idle = false;
    bool operator==(const DayStamp&) const = default;
  };

  struct DayBacklog {
    DayStamp stamp;
    uint64_t byte_count = 0;
  };

  PartIndex::PartList PlanInsertMerge(const PartIndex& index, const std::set<PartId>& busy_parts,
                                      const std::set<PartId>& excluded_parts, TimePoint now) const;
  PartIndex::PartList PlanExpiryRewrite(MergeClass merge_class, const PartIndex& index,
                                        const std::set<PartId>& busy_parts) const;
  std::vector<PartIndex::PartList> ListTierMerges(const PartIndex::Day& day, bool is_idle,
                                                  const std::set<PartId>& busy_parts) const;

  const MergePolicy& policy_;
  const int64_t delay_percent_;
  std::map<int64_t, DayStamp> settled_days_;
  int64_t cutoff_us_ = kNoCutoff;
  TimePoint cutoff_time_;                 // When cutoff_us_ last changed.
  int64_t rewrite_limit_us_ = kNoCutoff;  // A part with a row below it is rewritten.
  std::map<int64_t, DayBacklog> day_backlogs_;
};

}  // namespace waybill
