#pragma once

#include <string>

namespace waybill {

struct S3Options {
  std::string endpoint;  // "http://HOST[:PORT]" or "https://HOST[:PORT]". Empty: none.
  std::string region = "us-east-1";
  std::string credentials_path;
  std::string ca_path;  // Empty: the system's CAs.
};

}  // namespace waybill
