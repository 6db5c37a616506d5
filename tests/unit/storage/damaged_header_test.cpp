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

}  // namespace
}  // namespace waybill
