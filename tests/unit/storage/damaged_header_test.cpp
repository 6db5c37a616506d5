#include "storage/segment_format.h"
#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

class DamagedHeaderTest : public StoreFixture, public testing::Test {};

TEST_F(DamagedHeaderTest, PartBehindADamagedRecordHeaderReachesTheQuarantine) {
  OpenStore();
  const PartPointer part = MakeTestPart(1);
  ASSERT_OK(AddDurably(part));
  for (const std::string& path : ListFiles("segments")) {
    const size_t offset = ReadFile(path).find(part->GetMemoryBytes());
    if (offset != std::string::npos) disk.CorruptByte(path, offset - kSegmentRecordHeaderBytes / 2);
  }
  RestartAfterPowerLoss();
  store->StartMaintenance();
  world.RunFor(1s);
  EXPECT_NE(world.RunTask(store->FindQuarantinedCopy(part->GetInfo())), nullptr);
}

TEST(DamagedHeaderFieldTest, PartIsFoundBehindADamagedSizeOrChecksum) {
  constexpr size_t kSizeOffset = 40;
  constexpr size_t kChecksumOffset = 48;
  for (const auto& field_offsets : std::vector<std::vector<size_t>>{
           {kSizeOffset}, {kChecksumOffset}, {kSizeOffset, kChecksumOffset}}) {
    StoreFixture fixture;
    fixture.OpenStore();
    const PartPointer part = MakeTestPart(1);
    ASSERT_OK(fixture.AddDurably(part));
    ASSERT_OK(fixture.AddDurably(MakeTestPart(2)));
    const auto [path, payload_offset] = fixture.FindRecord(part);
    for (const size_t offset : field_offsets) {
      fixture.disk.CorruptByte(path, payload_offset - kSegmentRecordHeaderBytes + offset);
    }
    fixture.RestartAfterPowerLoss();
    fixture.store->StartMaintenance();
    fixture.world.RunFor(1s);
    EXPECT_NE(fixture.world.RunTask(fixture.store->FindQuarantinedCopy(part->GetInfo())), nullptr)
        << testing::PrintToString(field_offsets);
  }
}

constexpr SegmentIdentity kIdentity{kTestClusterId, 1, /*generation=*/42};

std::string EncodeParts(const std::vector<PartPointer>& parts, const SegmentIdentity& identity) {
  std::string bytes = EncodeSegmentHeader(identity);
  for (const PartPointer& part : parts) {
    AppendSegmentRecord(identity, part->GetInfo().id, part->GetMemoryBytes(), 0, bytes);
  }
  return bytes;
}

std::vector<SegmentRecord> FindDamagedRecords(std::string_view bytes) {
  const uint64_t generation = kIdentity.generation;
  return FindDamagedHeaders(bytes, generation, ScanSegment(bytes, generation).value());
}

TEST(OverwrittenHeaderTest, FindsTheRecordByItsPartFooter) {
  const std::vector parts = {MakeTestPart(1), MakeTestPart(2), MakeTestPart(3)};
  for (const PartPointer& part : parts) {
    for (const size_t damaged_size : {kSegmentRecordHeaderBytes, size_t{512}}) {
      if (part == parts.back() && damaged_size > kSegmentRecordHeaderBytes) continue;
      std::string bytes = EncodeParts(parts, kIdentity);
      const size_t offset = bytes.find(part->GetMemoryBytes()) - kSegmentRecordHeaderBytes;
      bytes.replace(offset, damaged_size, damaged_size, '\0');
      const std::vector<SegmentRecord> records = FindDamagedRecords(bytes);
      ASSERT_EQ(records.size(), 1) << damaged_size << " bytes at offset " << offset;
      EXPECT_EQ(records[0].offset, offset);
      EXPECT_EQ(records[0].part_id, part->GetInfo().id);
      EXPECT_EQ(records[0].payload.size(), part->GetMemoryBytes().size());
    }
  }
}

TEST(OverwrittenHeaderTest, IgnoresAPartlyOverwrittenPartAfterTheLastRecord) {
  const PartPointer first_part = MakeTestPart(1);
  std::string bytes =
      EncodeParts({first_part, MakeTestPart(2)}, {kTestClusterId, 1, /*generation=*/41});
  // The block after the current record has the last 40 bytes of an intermediate generation.
  const std::string later_bytes = EncodeParts({first_part}, kIdentity) + std::string(40, 'x') +
                                  std::string(kDiskBlockSize - 40, '\0');
  bytes.replace(0, later_bytes.size(), later_bytes);
  EXPECT_TRUE(FindDamagedRecords(bytes).empty());
}

TEST(OverwrittenHeaderTest, IgnoresEarlierGenerationsAndPurgedRecords) {
  std::string bytes = EncodeParts({MakeTestPart(1, 40 * kKiB), MakeTestPart(2)},
                                  {kTestClusterId, 1, /*generation=*/41});
  const std::string current_bytes = EncodeParts({MakeTestPart(3)}, kIdentity);
  bytes.replace(0, current_bytes.size(), current_bytes);
  EXPECT_TRUE(FindDamagedRecords(bytes).empty());
  const size_t payload_offset = bytes.find(MakeTestPart(2)->GetMemoryBytes());
  for (size_t distance = 1; distance <= kSegmentRecordHeaderBytes; ++distance) {
    std::string damaged_bytes = bytes;
    damaged_bytes.at(payload_offset - distance) ^= 1;
    EXPECT_TRUE(FindDamagedRecords(damaged_bytes).empty()) << distance;
  }
  bytes.replace(kSegmentHeaderBytes, kDiskBlockSize, kDiskBlockSize, '\0');
  EXPECT_TRUE(FindDamagedRecords(bytes).empty());
}

}  // namespace
}  // namespace waybill
