// Segments, manifest journals, identity files, quarantine records and file names. With a mode byte
// other than 0, a target repairs the sizes and checksums that docs/formats/storage.md defines.
#include "fuzz/fuzz_target.h"
#include "storage/data_directory.h"
#include "storage/journal_format.h"
#include "storage/layout.h"
#include "storage/quarantine.h"
#include "storage/segment_format.h"
#include "support/formats.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

constexpr SegmentIdentity kSegmentIdentity{kFuzzClusterId, 1, 7};
constexpr size_t kSegmentFileFieldBytes = 16;
constexpr size_t kSegmentPayloadSizeOffset = 40;
constexpr size_t kSegmentPayloadChecksumOffset = 48;
constexpr size_t kSegmentHeaderChecksumOffset = 56;
constexpr size_t kMaxSegmentChunkCount = 16;
constexpr size_t kMetadataSizeOffset = 8;
constexpr size_t kMetadataChecksumOffset = 16;
constexpr size_t kMetadataHeaderBytes = 24;

void RepairSegment(std::string& bytes) {
  const std::string_view view = bytes;
  if (bytes.size() < kSegmentHeaderBytes) return;
  StoreValue(&bytes[kSegmentFileFieldBytes],
             ComputeChecksum(view.substr(0, kSegmentFileFieldBytes)));
  for (size_t offset = kSegmentHeaderBytes; offset + kSegmentRecordHeaderBytes <= bytes.size();
       offset += kDiskBlockSize) {
    const auto size = LoadValue<uint64_t>(&bytes[offset + kSegmentPayloadSizeOffset]);
    StoreValue(&bytes[offset + kSegmentPayloadChecksumOffset],
               ComputeChecksum(view.substr(offset + kSegmentRecordHeaderBytes, size)));
    StoreValue(&bytes[offset + kSegmentHeaderChecksumOffset],
               ComputeChecksum(view.substr(offset, kSegmentHeaderChecksumOffset), offset));
  }
}

// Each chunk starts at a block boundary, so that inputs need no padding.
bool FuzzSegment(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  const std::vector<std::string> chunks = SplitChunks(input);
  if (chunks.size() > kMaxSegmentChunkCount) return false;
  std::string bytes;
  for (const std::string& chunk : chunks) {
    bytes.resize(RoundUpToBlock(bytes.size()));
    bytes += chunk;
  }
  if (mode != 0) RepairSegment(bytes);
  const auto records = ScanSegment(bytes, kSegmentIdentity.generation);
  if (!records.ok()) {
    WAYBILL_CHECK(absl::IsUnimplemented(records.status()));
    return false;
  }

  const char* previous_end = bytes.data();
  std::string encoded = EncodeSegmentHeader(kSegmentIdentity);
  for (const SegmentRecord& record : *records) {
    WAYBILL_CHECK(record.payload.data() > previous_end);
    previous_end = record.payload.data() + record.payload.size();
    WAYBILL_CHECK(previous_end <= bytes.data() + bytes.size());
    AppendSegmentRecord(kSegmentIdentity, record.part_id, record.payload, 0, encoded);
  }
  const auto is_same_record = [](const SegmentRecord& copy, const SegmentRecord& original) {
    return copy.is_intact && copy.part_id == original.part_id && copy.payload == original.payload;
  };
  WAYBILL_CHECK(std::ranges::equal(ScanSegment(encoded, kSegmentIdentity.generation).value(),
                                   *records, is_same_record));
  return !records->empty() && std::ranges::all_of(*records, &SegmentRecord::is_intact);
}

std::vector<std::string> MakeSegmentSeeds() {
  std::vector<std::string> chunks = {EncodeSegmentHeader(kSegmentIdentity).substr(0, 32)};
  for (const uint64_t index : {1, 2, 3}) {
    const std::string payload = MakeSampleRows(index);
    std::string& record = chunks.emplace_back();
    AppendSegmentRecord(kSegmentIdentity, {1, index}, payload, index * kDiskBlockSize, record);
    record.resize(kSegmentRecordHeaderBytes + payload.size());
  }
  return {'\0' + JoinChunks(chunks), '\1' + JoinChunks(chunks)};
}

// Concatenates the chunks of input, each of which is one metadata record.
std::string AssembleMetadataRecords(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  std::string bytes;
  for (std::string& record : SplitChunks(input)) {
    if (mode != 0 && record.size() >= kMetadataHeaderBytes) {
      const std::string_view view = record;
      StoreValue(&record[kMetadataSizeOffset], uint64_t{record.size() - kMetadataHeaderBytes});
      StoreValue(&record[kMetadataChecksumOffset],
                 ComputeChecksum(view.substr(kMetadataHeaderBytes),
                                 ComputeChecksum(view.substr(0, kMetadataChecksumOffset))));
    }
    bytes += record;
  }
  return bytes;
}

bool FuzzJournal(std::string_view input) {
  const auto journal = DecodeJournal(AssembleMetadataRecords(input));
  if (!journal.ok()) return false;
  const RecoveredJournal copy =
      DecodeJournal(EncodeJournalSnapshot(journal->identity, 1, journal->manifest,
                                          journal->position, journal->retired_parts))
          .value();
  WAYBILL_CHECK(copy.identity == journal->identity);
  WAYBILL_CHECK(copy.position.index() == journal->position.index());
  WAYBILL_CHECK(copy.retired_parts == journal->retired_parts);
  WAYBILL_CHECK(copy.manifest.GetVersion() == journal->manifest.GetVersion());
  WAYBILL_CHECK(copy.manifest.GetEntries() == journal->manifest.GetEntries());
  return !journal->retired_parts.empty();
}

std::vector<std::string> MakeJournalSeeds() {
  constexpr JournalIdentity kIdentity{kFuzzClusterId, 1, 1};
  TestCluster cluster(1, 3);
  const PartId first_id = cluster.InsertPart();
  std::vector<std::string> records = {EncodeJournalSnapshot(kIdentity, 1, cluster.GetManifest(),
                                                            cluster.GetState().GetPosition(), {})};
  const auto append_last_edit = [&] {
    const proto::LogRecord record = DecodeRecord(cluster.GetRecords().back()).value();
    records.push_back(
        EncodeJournalEdit(kIdentity, 1, record.shards(0).edit(), cluster.GetState().GetPosition()));
  };
  const PartId second_id = cluster.InsertPart();
  append_last_edit();
  cluster.CommitPart(cluster.MakeMerge({first_id, second_id}));
  append_last_edit();
  return {'\0' + JoinChunks(records), '\1' + JoinChunks(records)};
}

std::string EncodeIdentityFile(const NodeIdentity& identity) {
  FuzzDisk disk;
  const auto directory = DataDirectory::Open(disk.GetFileSystem(), "/data").value();
  WAYBILL_CHECK(directory->WriteIdentity(identity, kLatestFormats).ok());
  return disk.GetFileSystem().TakeSnapshot().files.at("/data/IDENTITY");
}

std::optional<NodeIdentity> DecodeIdentityFile(const std::string& contents) {
  FuzzDisk disk({.directories = {"/data"}, .files = {{"/data/IDENTITY", contents}}});
  const auto directory = DataDirectory::Open(disk.GetFileSystem(), "/data");
  return directory.ok() ? (*directory)->GetIdentity() : std::nullopt;
}

bool FuzzIdentity(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  std::string contents(input);
  if (mode != 0) contents += fmt::format("# checksum: {:016x}\n", ComputeChecksum(input));
  const std::optional<NodeIdentity> identity = DecodeIdentityFile(contents);
  if (!identity) return false;
  const NodeIdentity copy = DecodeIdentityFile(EncodeIdentityFile(*identity)).value();
  WAYBILL_CHECK(copy.cluster_id == identity->cluster_id && copy.node_id == identity->node_id &&
                copy.node_name == identity->node_name);
  return true;
}

std::vector<std::string> MakeIdentitySeeds() {
  const std::string contents = EncodeIdentityFile({kFuzzClusterId, 3, "node \"#3\""});
  return {'\0' + contents, '\1' + contents.substr(0, contents.rfind('#'))};
}

// A damaged record must never hide its entry.
bool FuzzQuarantineRecord(std::string_view input) {
  FuzzDisk disk({.directories = {"/data", "/data/quarantine"},
                 .files = {{"/data/quarantine/entry.data", "bytes"},
                           {"/data/quarantine/entry.record", AssembleMetadataRecords(input)}}});
  const Quarantine quarantine(disk.GetFileSystem(), "/data", kFuzzClusterId, kLatestFormats);
  const auto entries = quarantine.ListEntries();
  if (absl::IsUnimplemented(entries.status())) return false;
  WAYBILL_CHECK(entries.value().size() == 1);
  const QuarantineRecord& record = entries->front().record;
  WAYBILL_CHECK(!GetQuarantineReasonName(record.cause.reason).empty());

  const std::string id = quarantine.AddBytes("other bytes", record).value().id;
  const std::vector<QuarantineEntry> new_entries = quarantine.ListEntries().value();
  const QuarantineRecord& copy = std::ranges::find(new_entries, id, &QuarantineEntry::id)->record;
  WAYBILL_CHECK(copy.part_id == record.part_id && copy.time_us == record.time_us &&
                copy.cause.shard_id == record.cause.shard_id &&
                copy.cause.reason == record.cause.reason &&
                copy.cause.detail == record.cause.detail);
  return record.cause.reason != QuarantineReason::kUnknown;
}

std::vector<std::string> MakeQuarantineRecordSeeds() {
  FuzzDisk disk({.directories = {"/data", "/data/quarantine"}});
  const Quarantine quarantine(disk.GetFileSystem(), "/data", kFuzzClusterId, kLatestFormats);
  const QuarantineRecord record{{1, 2}, {3, QuarantineReason::kForeign, "detail"}, 4};
  const std::string id = quarantine.AddBytes("bytes", record).value().id;
  const std::string bytes =
      disk.GetFileSystem().TakeSnapshot().files.at("/data/quarantine/" + id + ".record");
  return {'\0' + bytes, '\1' + bytes};
}

bool FuzzFileName(std::string_view name) {
  const std::optional<PartId> id = ParsePartFileName(name);
  const std::optional<uint64_t> generation = ParseSegmentFileName(name);
  WAYBILL_CHECK(!id || FormatPartFileName(*id) == name);
  WAYBILL_CHECK(!generation || FormatSegmentFileName(*generation) == name);
  return id || generation;
}

std::vector<std::string> MakeFileNameSeeds() {
  return {FormatPartFileName({kFirstLogIndex, 2}), FormatSegmentFileName(3)};
}

}  // namespace

std::vector<FuzzTarget> ListStorageTargets() {
  return {{"segment", FuzzSegment, MakeSegmentSeeds},
          {"journal", FuzzJournal, MakeJournalSeeds},
          {"identity", FuzzIdentity, MakeIdentitySeeds},
          {"quarantine_record", FuzzQuarantineRecord, MakeQuarantineRecordSeeds},
          {"file_name", FuzzFileName, MakeFileNameSeeds}};
}

}  // namespace waybill
