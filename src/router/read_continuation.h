// Keeps a read in several steps from going back in time, whichever replica answers each step.
#pragma once

#include "common/ids.h"
#include "common/version.h"
#include "proto/node.pb.h"

namespace waybill {

// For an earlier step that a release without manifest_version answered, or a cursor without a
// token.
inline constexpr LogIndex kUnknownVersion = 0;

// Makes the read see all that an earlier one saw at previous_version. If that is unknown, the
// replica has to prove that no other replica was ahead of it when the read arrived.
void RequirePreviousVersion(LogIndex previous_version, proto::ReadOptions& options);

// The same, and while a coordinator answers the read also sees every acknowledged write.
void RequireNewestVersion(LogIndex previous_version, proto::ReadOptions& options);

// The log record as of which a TimelineResponse or a ScanResponse was read. Its history id may be
// 0.
template <typename Response>
proto::LogPosition GetReadPosition(const Response& response) {
  proto::LogPosition position = response.read_position();
  if (!response.has_read_position()) position.set_index(response.manifest_version());
  return position;
}

// Whether a node that is cut off from the cluster may serve the read.
inline bool AllowsIsolation(const proto::ReadOptions& options) {
  return options.consistency() == proto::CONSISTENCY_STALE ||
         options.strong_fallback() == proto::STRONG_FALLBACK_TOKEN;
}

}  // namespace waybill
