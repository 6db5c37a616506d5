#pragma once

#include "backup/backup_directory.h"
#include "repair/forked_ties.h"

namespace waybill {

// Looks up ties in all parts of a backup. Blocking; one thread at a time may use it.
class BackupTieReader {
 public:
  BackupTieReader(BackupDirectory directory, std::string name, proto::BackupDescriptor descriptor)
      : directory_(std::move(directory)),
        name_(std::move(name)),
        descriptor_(std::move(descriptor)) {}

  // Applies EraseSharedTie to each row of the backup. A tie in a damaged block counts as forked.
  Status EraseSharedTies(const TieKey& key, TieVersions& stored_ties);

 private:
  const BackupDirectory directory_;
  const std::string name_;
  const proto::BackupDescriptor descriptor_;
  const std::shared_ptr<PartCache> cache_ =
      std::make_shared<PartCache>(PartCacheLimits{.open_file_count = 16});
  HashRange hash_range_ = HashRange::MakeEmpty();  // Of parts_.
  std::vector<VisiblePart> parts_;
};

}  // namespace waybill
