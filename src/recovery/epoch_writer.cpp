#include "recovery/epoch_writer.h"

#include "common/version.h"
#include "manifest/accepted_loss.h"
#include "manifest/key_buckets.h"
#include "manifest/log_record.h"

namespace waybill {
namespace {

constexpr const char* kUploadFreezeReason =
    "a recovery is running or was interrupted; nothing is deleted; if `waybill recover` has ended, "
    "run it again";

}  // namespace

EpochWriter::EpochWriter(proto::Topology topology, uint64_t history_id,
                         std::string appender_address)
    : topology_(std::move(topology)),
      history_id_(history_id),
      appender_address_(std::move(appender_address)) {}

std::string EpochWriter::MakeFirstRecord(uint64_t head_order_version) {
  proto::LogRecord record;
  *record.mutable_initial_topology() = topology_;
  if (topology_.has_api_keys())
    record.mutable_initial_topology()->mutable_api_keys()->clear_buckets();
  for (const proto::Shard& shard : topology_.shards()) shard_versions_[shard.id()] = 0;
  for (const auto& [shard_id, version] : shard_versions_) {
    proto::ShardEdit& edit = AddEdit(record, shard_id);
    ToProto(MakeInitialHead(GetNextIndex(), shard_id), edit.mutable_head());
    edit.set_head_order_version(head_order_version);
    WriteCutoff(ReadCutoff(topology_.retention()), edit);
  }
  return FinishRecord(std::move(record), false);
}

std::string EpochWriter::MakeKeyRecord(const proto::KeyBucket& bucket) {
  proto::LogRecord record;
  proto::KeySet& keys = *record.mutable_topology()->mutable_api_keys();
  keys = SelectKeyBuckets(topology_.api_keys(), [](const proto::KeyBucket&) { return false; });
  keys.set_version(GetNextIndex());
  (*keys.add_buckets() = bucket).set_version(GetNextIndex());
  return FinishRecord(std::move(record), false);
}

std::string EpochWriter::MakeEntryRecord(ShardId shard_id, std::span<const ManifestEntry> entries) {
  proto::LogRecord record;
  proto::ShardEdit& edit = AddEdit(record, shard_id);
  for (const ManifestEntry& entry : entries) {
    ToProto(entry, edit.add_added());
    entry_digest_ += HashPartId(entry.part.id);
  }
  return FinishRecord(std::move(record), false);
}

std::string EpochWriter::MakePendingRecord(ShardId shard_id,
                                           std::span<const ManifestEntry> entries) {
  proto::LogRecord record;
  proto::ShardEdit& edit = AddEdit(record, shard_id);
  for (const ManifestEntry& entry : entries) ToProto(entry, edit.add_pending_parts());
  return FinishRecord(std::move(record), false);
}

std::string EpochWriter::MakeLossRecord(ShardId shard_id, std::span<const ManifestEntry> losses) {
  static_assert(kMaxLossCount <= kMaxEntriesPerRecord);
  proto::LogRecord record;
  proto::ShardEdit& edit = AddEdit(record, shard_id);
  for (const ManifestEntry& loss : losses) ToProto(loss, edit.add_losses());
  return FinishRecord(std::move(record), false);
}

std::string EpochWriter::MakeLastRecord() { return FinishRecord({}, true); }

LogIndex EpochWriter::GetNextIndex() const {
  return head_.index() == 0 ? topology_.version() : head_.index() + 1;
}

proto::ShardEdit& EpochWriter::AddEdit(proto::LogRecord& record, ShardId shard_id) {
  proto::ShardEffect& effect = *record.add_shards();
  effect.set_shard_id(shard_id);
  proto::ShardEdit& edit = *effect.mutable_edit();
  edit.set_version(GetNextIndex());
  edit.set_previous_version(std::exchange(shard_versions_.at(shard_id), edit.version()));
  return edit;
}

std::string EpochWriter::FinishRecord(proto::LogRecord record, bool is_last) {
  record.set_format_version(GetFormatNumbers(topology_.cluster_version()).log_record);
  record.set_cluster_id(topology_.cluster_id());
  record.set_index(GetNextIndex());
  record.set_history_id(history_id_);
  record.set_previous_checksum(head_.record_checksum());
  record.set_appender_address(appender_address_);
  record.set_entry_digest(entry_digest_);
  record.set_first_retained_index(topology_.version());
  if (!is_last) record.set_freeze_reason(kUploadFreezeReason);
  std::string bytes = record.SerializeAsString();
  head_.set_index(record.index());
  head_.set_record_checksum(ComputeChecksum(bytes));
  return bytes;
}

}  // namespace waybill
