#pragma once

#include <gmock/gmock.h>

#include "backup/backup_catalog.h"
#include "backup/backup_directory.h"
#include "simulation/world/world.h"

namespace waybill {

MATCHER_P2(IsError, code, text, "") {
  return arg.code() == code && GetMessage(arg).find(text) != std::string_view::npos;
}

// A backup directory on a simulated disk, to which the test writes backups as the nodes do.
class BackupFixture : public testing::Test {
 protected:
  static constexpr ClusterId kClusterId = 0xc1;
  static constexpr const char* kPath = "/backup/directory";
  static constexpr const char* kFirstName = "20260301T000000.000Z";
  static constexpr const char* kSecondName = "20260302T000000.000Z";
  static constexpr const char* kThirdName = "20260303T000000.000Z";
  static constexpr HashRange kLowerHalf{0, ~uint64_t{0} / 2};
  static constexpr HashRange kUpperHalf{kLowerHalf.last + 1, ~uint64_t{0}};

  using RowList = std::vector<std::string>;

  // In row order. Their times are 0 to row_count - 1.
  static RowList MakeRows(std::string_view prefix, int row_count);
  ManifestEntry StorePart(const RowList& rows);
  // Has one manifest for each half of the hashes. Both list every entry, as after a split.
  proto::BackupDescriptor WriteManifests(const std::string& name,
                                         const std::vector<ManifestEntry>& entries,
                                         int64_t cutoff_us = 0);
  Status PublishBackup(const std::string& name, const proto::BackupDescriptor& descriptor);
  void WriteBackup(const std::string& name, const std::vector<ManifestEntry>& entries);
  // The errors of a verification.
  std::vector<Status> ListErrors(const std::string& name);

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  SimulatedDisk& disk_ = process_.GetDisk();
  BackupDirectory directory_ =
      BackupDirectory::OpenOrCreate(disk_, kPath, kClusterId, 1, 1).value();

 private:
  uint64_t part_count_ = 0;
};

}  // namespace waybill
