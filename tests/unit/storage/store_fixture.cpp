#include "unit/storage/store_fixture.h"

#include "common/log.h"
#include "part/part_writer.h"
#include "storage/file_operations.h"
#include "storage/layout.h"

namespace waybill {

PartId MakeTestPartId(uint64_t sequence) {
  return PartId::Make(/*node_id=*/1, /*incarnation=*/1, sequence, PartOrigin::kInsert);
}

PartPointer MakeTestPart(uint64_t sequence, size_t byte_count, ClusterId cluster_id) {
  Random random(sequence);
  std::string text(byte_count, ' ');
  for (char& character : text) character = char(random.DrawInteger('0', 'z'));
  RowFields fields{.shipment_id = "shipment", .presence_mask = GetStringFieldBit(0)};
  fields.strings[0] = text;
  std::string rows;
  AppendRow(fields, rows);
  const PartIdentity identity{cluster_id, MakeTestPartId(sequence), {}, kTestFormats.part};
  return Part::OpenFromMemory(EncodePart(identity, SplitRows(rows))).value();
}

std::string GetTestPartPath(PartId id) {
  return JoinPath(JoinPath(kTestDirectory, kPartsDirectoryName), FormatPartFileName(id));
}

Status StageTestPart(const StagingArea& staging, const Part& part) {
  ASSIGN_OR_RETURN(const auto file, staging.CreateFile(part.GetInfo().id));
  RETURN_IF_ERROR(file->WriteAt(0, part.GetMemoryBytes()));
  return file->SyncData();
}

StoreFixture::StoreFixture(uint64_t seed) : world(seed) {
  SetLogLevel(LogLevel::kError);  // Injected faults cause thousands of warnings.
}

Status StoreFixture::TryOpenStore() {
  const auto on_sync_failure = [this](Status status) {
    sync_failures.push_back(std::move(status));
  };
  ASSIGN_OR_RETURN(
      store, world.RunTask(PartStore::Open(process.GetRuntime(), kTestDirectory, kTestClusterId,
                                           kTestFormats, options, on_sync_failure)));
  return OkStatus();
}

void StoreFixture::RestartAfterPowerLoss() {
  store.reset();
  process.LosePower(UnsyncedData::kDropped);
  OpenStore();
}

Status StoreFixture::AddDurably(const PartPointer& part) {
  ASSIGN_OR_RETURN(auto stored, store->AddPart(part));
  return world.RunTask(store->WaitUntilDurable(std::move(stored)));
}

Status StoreFixture::PublishDurably(const PartPointer& part) {
  RETURN_IF_ERROR(StageTestPart(store->GetStagingArea(), *part));
  return world.RunTask(store->PublishParts({part->GetInfo()}));
}

StatusOr<std::string> StoreFixture::ReadStoredBytes(const Part& part) {
  ASSIGN_OR_RETURN(const auto stored, store->FindPart(part.GetInfo()));
  return stored->part->ReadEncodedBytes(0, part.GetInfo().byte_count);
}

bool StoreFixture::HasIntactPart(const PartPointer& part) {
  return ReadStoredBytes(*part).value_or("") == part->GetMemoryBytes();
}

std::vector<std::string> StoreFixture::ListFiles(std::string_view directory_name) {
  const std::string directory = JoinPath(kTestDirectory, directory_name);
  const auto entries = disk.ListDirectory(directory).value();
  std::vector<std::string> paths;
  paths.reserve(entries.size());
  for (const DirectoryEntry& entry : entries) paths.push_back(JoinPath(directory, entry.name));
  return paths;
}

std::string StoreFixture::ReadFile(const std::string& path) {
  return ReadFileContents(disk, path).value();
}

std::vector<QuarantineEntry> StoreFixture::ListQuarantine() {
  return Quarantine(disk, kTestDirectory, kTestClusterId, kTestFormats).ListEntries().value();
}

bool StoreFixture::IsQuarantined(const PartPointer& part) {
  return std::ranges::any_of(ListQuarantine(), [&](const QuarantineEntry& entry) {
    return ReadFile(entry.path) == part->GetMemoryBytes();
  });
}

std::pair<std::string, size_t> StoreFixture::FindRecord(const PartPointer& part) {
  for (const std::string& path : ListFiles(kSegmentsDirectoryName)) {
    const size_t offset = ReadFile(path).find(part->GetMemoryBytes());
    if (offset != std::string::npos) return {path, offset};
  }
  ADD_FAILURE() << "no segment holds part " << FormatPartId(part->GetInfo().id);
  return {};
}

}  // namespace waybill
