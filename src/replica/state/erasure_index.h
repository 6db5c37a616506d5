#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "replica/state/live_part.h"
#include "runtime/signal.h"

namespace waybill {

// Keeps the erasures of a replica's live parts in memory. It ignores the parts without any.
class ErasureIndex {
 public:
  // Takes over the loaded runs, so that a split or a shard merge interrupts no read. Call it before
  // the parts are added.
  void InheritRuns(const ErasureIndex& predecessor);
  // part must keep its address until it is removed.
  void AddPart(const LivePart& part);
  void RemovePart(PartId id);
  // Call it once part is stored. Loads a memory-backed part, and leaves a file to
  // ListUnloadedParts.
  void AttachPart(const LivePart& part);
  // Call it whenever the added parts are those of the manifest at version.
  void FinishEdit(LogIndex version);

  std::vector<PartId> ListPartIds() const;
  // The stored parts that need SetRun.
  std::vector<const LivePart*> ListUnloadedParts() const;
  Signal& GetLoadSignal() { return load_needed_; }
  // Has no effect if the part has been removed.
  void SetRun(PartId id, std::shared_ptr<const ErasureRun> run);

  // Null if there is no erasure.
  const std::shared_ptr<const ErasureSet>& GetSet() const { return set_; }
  // Returns a part with erasures within hash_range that GetSet lacks, or null.
  const LivePart* FindMissingPart(HashRange hash_range) const;
  // The erasures of those of ids that were loaded, and then lost and removed. Null without any.
  std::shared_ptr<const ErasureSet> MakeLostSet(const std::set<PartId>& ids) const;

 private:
  struct PartRun {
    const LivePart* part = nullptr;
    std::shared_ptr<const ErasureRun> run;  // Null until it is loaded.
  };

  void UpdateSet();

  std::map<PartId, PartRun> parts_;
  // The runs of removed parts. They stand in for a merge output until it is loaded.
  std::map<PartId, std::shared_ptr<const ErasureRun>> retired_runs_;
  // The runs of the parts that were missing at their removal, as after an accepted loss.
  std::map<PartId, std::shared_ptr<const ErasureRun>> lost_runs_;
  // The unloaded parts with an insert after complete_version_.
  std::vector<const LivePart*> missing_parts_;
  LogIndex complete_version_ = 0;  // set_ has every erasure of this manifest version.
  LogIndex version_ = 0;
  bool has_changed_ = false;
  std::shared_ptr<const ErasureSet> set_;
  Signal load_needed_;
};

}  // namespace waybill
