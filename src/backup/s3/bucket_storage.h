#pragma once

#include <memory>

#include "backup/backup_storage.h"
#include "backup/s3/s3_client.h"
#include "backup/s3/s3_options.h"

namespace waybill {

// Stores backups at locations "s3://BUCKET/PREFIX". See journal/s3.md.
std::shared_ptr<BackupStorage> MakeBucketStorage(std::unique_ptr<S3Client> client);

// Performs no I/O. Returns null if options has neither an endpoint nor credentials.
StatusOr<std::shared_ptr<BackupStorage>> ConfigureBucketStorage(const S3Options& options);

}  // namespace waybill
