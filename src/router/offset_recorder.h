#pragma once

#include <absl/time/time.h>

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "coordinator_client/coordinator_client.h"
#include "router/replica_reader.h"
#include "router/zone_verifier.h"

namespace waybill {

// A node's part in keeping the record of manifest/used_offsets.h.
class OffsetRecorder {
 public:
  OffsetRecorder(Clock& clock, CoordinatorClient& coordinators, TopologyWatcher& topology,
                 ZoneVerifier& verifier, ReplicaReader& reader)
      : clock_(clock),
        coordinators_(coordinators),
        topology_(topology),
        verifier_(verifier),
        reader_(reader) {}

  // Returns BatchOptions::changed_times. It omits those for which this node's own tzdata may be
  // wrong, since another node may accept them.
  Task<std::vector<TimeRange>> FetchChangedTimes(absl::TimeZone time_zone);

  // Whether the cluster may store local times that the record lacks.
  bool HasUnrecordedTimes() { return !ListUnrecordedTimes().empty(); }
  // Returns further changed_times: those at which rows, with local_times of time_zone, may repeat
  // such events.
  Task<StatusOr<TimeCover>> FindUnrecordedChanges(absl::TimeZone time_zone, std::string_view rows,
                                                  const TimeCover& local_times);

  // Succeeds once rows with times, from local times of time_zone, may be written. The verifier has
  // accepted times, and their parser had refused_times from FetchChangedTimes.
  Task<Status> RecordTimes(absl::TimeZone time_zone, const TimeCover& times,
                           std::span<const TimeRange> refused_times);

 private:
  // The topology's record, unpacked. The result is valid until the next suspension.
  const proto::UsedOffsets& GetRecord();
  std::vector<TimeRange> ListUnrecordedTimes();
  // Covers the times that are recorded under any name of time_zone.
  StatusOr<std::vector<TimeRange>> ListLocalChanges(absl::TimeZone time_zone);
  // Returns once this node's topology has the addition.
  Task<Status> ExtendRecord(absl::TimeZone time_zone, const TimeCover& times,
                            const proto::UsedOffsets& required);

  Clock& clock_;
  CoordinatorClient& coordinators_;
  TopologyWatcher& topology_;
  ZoneVerifier& verifier_;
  ReplicaReader& reader_;
  proto::UsedOffsets record_;
  std::set<std::string> recorded_zone_names_;
  std::multiset<std::string> pending_zone_names_;  // One for each ExtendRecord in progress.
  std::map<std::string, std::string> zone_paths_;  // From ResolveZonePaths.
  Signal extension_ended_;
};

}  // namespace waybill
