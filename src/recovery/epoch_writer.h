#pragma once

#include <map>
#include <span>
#include <string>

#include "manifest/manifest.h"
#include "proto/log.pb.h"
#include "proto/recovery.pb.h"

namespace waybill {

// Makes the consecutive records of a new epoch. All but the last freeze the log.
class EpochWriter {
 public:
  static constexpr size_t kMaxEntriesPerRecord = 2000;

  EpochWriter(proto::Topology topology, uint64_t history_id, std::string appender_address);

  // Each returns a serialized LogRecord.
  std::string MakeFirstRecord(uint64_t head_order_version = 0);
  // The first record omits the key buckets, which together can exceed the size of a record.
  std::string MakeKeyRecord(const proto::KeyBucket& bucket);
  std::string MakeEntryRecord(ShardId shard_id, std::span<const ManifestEntry> entries);
  std::string MakePendingRecord(ShardId shard_id, std::span<const ManifestEntry> entries);
  // Replaces the shard's accepted losses.
  std::string MakeLossRecord(ShardId shard_id, std::span<const ManifestEntry> losses);
  std::string MakeLastRecord();

  // That of the record that was made last.
  const proto::LogHead& GetHead() const { return head_; }

 private:
  LogIndex GetNextIndex() const;
  proto::ShardEdit& AddEdit(proto::LogRecord& record, ShardId shard_id);
  std::string FinishRecord(proto::LogRecord record, bool is_last);

  const proto::Topology topology_;
  const uint64_t history_id_;
  const std::string appender_address_;
  proto::LogHead head_;
  uint64_t entry_digest_ = 0;
  std::map<ShardId, LogIndex> shard_versions_;
};

}  // namespace waybill
