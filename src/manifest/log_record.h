// Decoding of log records, and the definitions that records and checkpoint pages share.
#pragma once

#include <string_view>

#include "common/bytes.h"
#include "common/hash.h"
#include "common/ids.h"
#include "common/status.h"
#include "proto/log.pb.h"

namespace waybill {

inline constexpr LogIndex kFirstLogIndex = GetFirstIndex(1);

struct PageId {
  proto::PageKind kind = proto::PAGE_KIND_ROOT;
  ShardId shard_id = 0;
  uint32_t number = 0;

  auto operator<=>(const PageId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const PageId& id) {
    return State::combine(std::move(state), id.kind, id.shard_id, id.number);
  }
};

// The head that the first record of an epoch, at index, gives to a shard.
inline PartId MakeInitialHead(LogIndex index, ShardId shard_id) {
  return PartId::Make(0, index, shard_id, PartOrigin::kInsert);
}

// A term of LogRecord::entry_digest. It also selects the entry's checkpoint page.
inline uint64_t HashPartId(PartId id) { return ComputeChecksum(GetValueBytes(id)); }

// Fails with kDataLoss or kUnimplemented.
StatusOr<proto::LogRecord> DecodeRecord(std::string_view bytes);
Status DecodeRecord(std::string_view bytes, proto::LogRecord& record);

// The LogRecord::freeze_reason for cause, the proof of a fork or a regression.
std::string MakeFreezeReason(const Status& cause);

// Checks the format_version of a record or page.
Status CheckLogFormat(uint32_t format_version);

// Fails with kUnimplemented unless this binary supports the cluster version of topology.
Status CheckClusterVersion(const proto::Topology& topology);

}  // namespace waybill
