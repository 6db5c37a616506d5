#pragma once

#include <memory>
#include <string>

#include "backup/s3/s3_client.h"
#include "runtime/file_system.h"

namespace waybill {

// Opens an object for ranged reads. Unless File::DisableReadAhead is called, the size of a request
// grows with the bytes read, up to 4 MiB. client outlives the result.
StatusOr<std::unique_ptr<File>> OpenObject(S3Client& client, std::string path);

// Returns a file whose SyncData replaces the object with all bytes written so far.
std::unique_ptr<File> CreateSmallObject(S3Client& client, std::string path);

}  // namespace waybill
