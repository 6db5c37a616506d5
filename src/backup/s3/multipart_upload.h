// In a bucket, a staged file is an incomplete multipart upload to its target. Completing the upload
// publishes the file, and aborting it discards the file. Every function blocks.
#pragma once

#include <memory>
#include <string>

#include "backup/backup_storage.h"
#include "backup/s3/s3_client.h"

namespace waybill {

// token is unique, and valid as the value of an HTTP header. client outlives the result.
StatusOr<std::unique_ptr<StagedFile>> StartUpload(S3Client& client, std::string path,
                                                  std::string token);

// Aborts the uploads below the directory root whose paths, relative to it, are selected.
Status AbortUploads(S3Client& client, const std::string& root,
                    BackupStorage::NamePredicate is_selected);

}  // namespace waybill
