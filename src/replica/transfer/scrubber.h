#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "proto/repair.pb.h"
#include "replica/peers/peer_group.h"

namespace waybill {

// Finds damaged local copies and quarantines them, after which the reconciler fetches them again.
// It checks a part after a read error, every part for a verification, and all in the background.
// A copy that cannot be read is replaced only if that persists while the rest of the disk works.
class Scrubber {
 public:
  Scrubber(NodeContext& context, ShardState& state, PeerGroup& peers);

  void Start();

  // If error may be damage, checks the local copy in the background.
  void ReportReadError(PartId id, const Status& error);
  // Checks the local copy as a read sees it. Returns whether it was damaged, and is now missing.
  Task<bool> CheckSuspectPart(PartId id);
  // Whether the local copy has stayed unreadable, and cannot be replaced either.
  bool IsUnreadable(PartId id) const;
  // Quarantines the stray files. Returns an error for each one that it cannot use or move yet.
  Task<StatusOr<std::vector<Status>>> CheckStrayFiles();

  // Starts the verification job_id unless it is known. Returns its progress when it ends, or at
  // deadline.
  Task<proto::VerifyResponse> RunVerification(uint64_t job_id, TimePoint deadline);

 private:
  enum class ReadPath : uint8_t { kPageCache, kDisk };

  struct Verification {
    uint64_t job_id = 0;
    std::set<PartId> unchecked_parts;
    proto::VerifyResponse progress;
    Signal finished;
    TimePoint listing_start_time = TimePoint::max();  // While it lists the directory.
  };

  struct UnreadablePart {
    std::weak_ptr<const StoredPart> stored;
    ReadPath path = ReadPath::kDisk;
    TimePoint first_failure_time;
    Status error;
    bool is_irreplaceable = false;
  };

  // Returns true if it quarantined the part, and leaves an unreadable one to RunUnreadableChecks.
  // Fails if the check was inconclusive for another cause.
  Task<StatusOr<bool>> CheckPart(PartId id, ReadPath path);
  Task<Status> ReadPart(std::shared_ptr<const StoredPart> stored, ReadPath path);
  void RecordDamage(PartId id, const Status& error);
  Task<> RecheckUnreadablePart(PartId id);
  Task<Status> WaitUntilReadable();
  Task<Status> CheckDirectory();
  QuarantineCause ClassifyStrayFile(const StrayFile& file) const;

  std::shared_ptr<Verification> FindVerification(uint64_t job_id) const;
  std::shared_ptr<Verification> StartVerification(uint64_t job_id);
  void StartSweep();
  Task<> CompleteVerification(std::shared_ptr<Verification> job);
  Task<Status> CheckAndHeal(Verification& job);
  Task<Status> WaitUntilHealed(LogIndex version, proto::VerifyResponse& progress);

  Task<> RunSuspectChecks();
  Task<> RunUnreadableChecks();
  Task<> RunVerificationChecks();
  Task<> RunScrub();
  Task<> RunDirectoryChecks();

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;

  std::set<PartId> suspect_parts_;
  Signal suspect_added_;
  std::map<PartId, UnreadablePart> unreadable_parts_;
  Signal unreadable_parts_changed_;
  std::deque<std::shared_ptr<Verification>> verifications_;  // Oldest first.
  Signal unchecked_parts_changed_;
  // The part that the verifications are reading, and since when.
  PartId verified_part_id_;
  TimePoint read_start_time_ = TimePoint::max();
  bool should_repeat_sweep_ = false;
  TaskScope tasks_;
};

}  // namespace waybill
