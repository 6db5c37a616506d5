#include "backup/range_backup.h"

#include <gmock/gmock.h>

namespace waybill {
namespace {

using testing::ElementsAre;

class SelectSnapshotTest : public testing::Test {
 protected:
  void AddPart(uint64_t serial, uint32_t level, VersionRange versions, HashRange hash_range = {}) {
    index_.InsertPart({{.id = {1, serial}, .time_range = {0, 0}}, hash_range, level, versions}, {});
  }
  static std::vector<uint64_t> ListSerials(const RangeSnapshot& snapshot) {
    std::vector<uint64_t> serials;
    for (const LivePart* part : snapshot.parts) serials.push_back(part->entry.part.id.serial);
    return serials;
  }

  PartIndex index_;
};

TEST_F(SelectSnapshotTest, HasExactlyTheInsertsUpToItsVersion) {
  AddPart(1, 1, {1, 10});
  AddPart(2, 0, {11, 11});  // A concurrent merge has overtaken it.
  AddPart(3, 1, {12, 20});
  AddPart(4, 0, {21, 21});
  AddPart(5, 0, {22, 22});
  EXPECT_EQ(SelectSnapshot(index_, {}, 5).version, 20);
  EXPECT_THAT(ListSerials(SelectSnapshot(index_, {}, 5)), ElementsAre(1, 2, 3));
  EXPECT_EQ(SelectSnapshot(index_, {}, 21).version, 21);
  EXPECT_THAT(ListSerials(SelectSnapshot(index_, {}, 21)), ElementsAre(1, 2, 3, 4));
}

TEST_F(SelectSnapshotTest, IgnoresTheOtherHashesOfAMergedShard) {
  AddPart(1, 1, {1, 10}, {0, 99});
  AddPart(2, 1, {1, 30}, {100, 199});
  AddPart(3, 0, {20, 20}, {0, 99});
  EXPECT_THAT(ListSerials(SelectSnapshot(index_, {0, 99}, 15)), ElementsAre(1));
}

}  // namespace
}  // namespace waybill
