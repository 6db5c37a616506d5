// A prototype: see journal/any-two-replicas.md.
#pragma once

#include "manifest/proto_conversion.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// As CommitRequest::expected_head, it commits the part on any head. Its holders have checked its
// rows against their manifests and their other pending parts, and any two quorums share a replica.
inline constexpr PartId kAnyHead{UINT64_MAX, UINT64_MAX};

inline bool IsHeadlessInsert(const proto::CommitRequest& request) {
  return FromProto(request.expected_head()) == kAnyHead;
}

}  // namespace waybill
