#include "storage/journal_format.h"

#include <absl/container/btree_set.h>

#include "proto/storage.pb.h"
#include "storage/metadata_record.h"

namespace waybill {
namespace {

std::string EncodeRecord(const JournalIdentity& identity, uint16_t format_version,
                         const proto::LogPosition& position, proto::JournalRecord& record) {
  record.set_cluster_id(identity.cluster_id);
  record.set_shard_id(identity.shard_id);
  record.set_replica_id(identity.replica_id);
  record.set_node_id(identity.node_id);
  ToProto(identity.hash_range, record.mutable_hash_range());
  *record.mutable_position() = position;
  std::string bytes;
  AppendMetadataRecord(MetadataMagic::kJournal, format_version, record, bytes);
  return bytes;
}

JournalIdentity GetIdentity(const proto::JournalRecord& record) {
  return {record.cluster_id(), record.shard_id(), record.replica_id(), record.node_id(),
          FromProto(record.hash_range())};
}

}  // namespace

std::string EncodeJournalSnapshot(const JournalIdentity& identity, uint16_t format_version,
                                  const Manifest& manifest, const proto::LogPosition& position,
                                  std::span<const PartId> retired_parts) {
  proto::JournalRecord record;
  *record.mutable_snapshot() = manifest.MakeSnapshot();
  for (const PartId id : retired_parts) ToProto(id, record.add_retired_parts());
  return EncodeRecord(identity, format_version, position, record);
}

std::string EncodeJournalEdit(const JournalIdentity& identity, uint16_t format_version,
                              const proto::ShardEdit& edit, const proto::LogPosition& position) {
  proto::JournalRecord record;
  *record.mutable_edit() = edit;
  return EncodeRecord(identity, format_version, position, record);
}

StatusOr<RecoveredJournal> DecodeJournal(std::string_view bytes) {
  ByteReader reader(bytes);
  proto::JournalRecord record;
  RETURN_IF_ERROR(ReadMetadataRecord(MetadataMagic::kJournal, reader, record));
  if (!record.has_snapshot()) return absl::DataLossError("the first record is not a snapshot");
  RecoveredJournal journal{GetIdentity(record), Manifest(record.snapshot()), record.position()};
  absl::btree_set<PartId> retired_parts;
  for (const proto::PartId& id : record.retired_parts()) retired_parts.insert(FromProto(id));

  while (!reader.IsAtEnd()) {
    Status status = ReadMetadataRecord(MetadataMagic::kJournal, reader, record);
    if (absl::IsUnimplemented(status)) return status;
    if (!status.ok() || !record.has_edit() || GetIdentity(record) != journal.identity) break;
    const auto expired_ids = journal.manifest.ListExpiredParts(ReadCutoff(record.edit()));
    if (!journal.manifest.ApplyEdit(record.edit()).ok()) break;
    retired_parts.insert(expired_ids.begin(), expired_ids.end());
    for (const proto::PartId& id : record.edit().removed()) retired_parts.insert(FromProto(id));
    if (record.position().index() >= journal.position.index()) journal.position = record.position();
  }

  for (const PartId id : retired_parts) {
    if (journal.manifest.FindEntry(id) == nullptr) journal.retired_parts.push_back(id);
  }
  return journal;
}

}  // namespace waybill
