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

}  // namespace
}  // namespace waybill
