#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "simulation/world/world.h"
#include "storage/part_store.h"

namespace waybill {

inline constexpr ClusterId kTestClusterId = 0xc1;
inline constexpr ShardId kTestShardId = 7;
inline constexpr FormatVersions kTestFormats;
inline constexpr const char* kTestDirectory = "/data";

#define ASSERT_OK(...) ASSERT_EQ((__VA_ARGS__), ::waybill::OkStatus())
#define EXPECT_OK(...) EXPECT_EQ((__VA_ARGS__), ::waybill::OkStatus())

using PartPointer = std::shared_ptr<const Part>;

PartId MakeTestPartId(uint64_t sequence);
// A memory-backed part with about byte_count incompressible bytes.
PartPointer MakeTestPart(uint64_t sequence, size_t byte_count = 5 * kKiB,
                         ClusterId cluster_id = kTestClusterId);
std::string GetTestPartPath(PartId id);
// Writes and syncs the staged file of part. Blocks.
Status StageTestPart(const StagingArea& staging, const Part& part);

// A PartStore on a simulated machine, with small segments.
class StoreFixture {
 public:
  explicit StoreFixture(uint64_t seed = 1);

  Status TryOpenStore();
  void OpenStore() { WAYBILL_CHECK(TryOpenStore().ok()); }
  void RestartAfterPowerLoss();

  // Both wait until the part is durable.
  Status AddDurably(const PartPointer& part);
  Status PublishDurably(const PartPointer& part);
  // The stored bytes of part, from memory or from its file.
  StatusOr<std::string> ReadStoredBytes(const Part& part);
  bool HasIntactPart(const PartPointer& part);

  std::vector<std::string> ListFiles(std::string_view directory_name);
  std::string ReadFile(const std::string& path);
  std::vector<QuarantineEntry> ListQuarantine();
  bool IsQuarantined(const PartPointer& part);
  // The file that holds the record of part, and the offset of its payload.
  std::pair<std::string, size_t> FindRecord(const PartPointer& part);

  World world;
  SimulatedProcess& process = world.AddProcess("node");
  SimulatedDisk& disk = process.GetDisk();
  PartStoreOptions options{.segment_bytes = 64 * kKiB, .max_segment_part_bytes = 32 * kKiB};
  std::vector<Status> sync_failures;
  std::unique_ptr<PartStore> store;
};

}  // namespace waybill
