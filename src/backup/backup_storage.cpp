#include "backup/backup_storage.h"

#include "backup/directory_storage.h"
#include "manifest/backup_features.h"

namespace waybill {

StatusOr<std::shared_ptr<BackupStorage>> StorageSelector::SelectStorage(
    std::string_view location) const {
  if (!IsBucketLocation(location)) return MakeDirectoryStorage(*file_system_);
  if (buckets_ != nullptr) return buckets_;
  return MakeError(StatusCode::kFailedPrecondition,
                   "{} needs --s3-endpoint and --s3-credentials-file, which a node reads from its "
                   "config file as s3_endpoint and s3_credentials_file",
                   location);
}

}  // namespace waybill
