// Compares the rules of a time zone between machines, whose tzdata may differ. The cluster's UTC
// offset at a time is the one that a majority of its coordinators have, and a process uses its own
// rules only where they give that offset. So no two processes resolve a time differently.
#pragma once

#include <absl/time/time.h>

#include <span>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "event/time_cover.h"
#include "proto/query.pb.h"

namespace waybill {

proto::ZoneOffsets ListZoneOffsets(absl::TimeZone time_zone);

// Returns the offsets that at least quorum_size tables have, and no offset for the other times.
proto::ZoneOffsets FindCommonOffsets(std::span<const proto::ZoneOffsets* const> tables,
                                     size_t quorum_size);

// Returns the ascending ranges in which the tables do not have the same offset.
std::vector<TimeRange> ListDisputedTimes(const proto::ZoneOffsets& local_offsets,
                                         const proto::ZoneOffsets& cluster_offsets);

// Fails if one of times is disputed. The error is retryable, since another node may agree.
Status CheckUndisputed(std::string_view zone_name, std::span<const TimeRange> disputed_times,
                       const TimeCover& times);

}  // namespace waybill
