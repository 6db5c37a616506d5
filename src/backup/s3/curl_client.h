#pragma once

#include <memory>

#include "backup/s3/s3_client.h"
#include "backup/s3/s3_options.h"

namespace waybill {

// Checks options, and performs no I/O. The client contacts only options.endpoint, with path-style
// URLs, and reads the credentials file for each request, so that keys can be rotated.
StatusOr<std::unique_ptr<S3Client>> MakeCurlClient(S3Options options);

// Returns the raw digest of OpenSSL's algorithm with that name.
StatusOr<std::string> ComputeDigest(const char* algorithm_name, std::string_view bytes);

}  // namespace waybill
