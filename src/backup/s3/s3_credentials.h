#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace waybill {

struct S3Credentials {
  // A server may quote a request in its error message.
  std::string RedactSecrets(std::string_view text) const;

  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // May be empty.
};

// Reads the profile "default" of an AWS shared credentials file. No error quotes text.
StatusOr<S3Credentials> ParseS3Credentials(const std::string& text);

// Blocks.
StatusOr<S3Credentials> ReadS3Credentials(const std::string& path);

}  // namespace waybill
