#pragma once

#include "backup/s3/s3_options.h"
#include "cli/flags/command_set.h"

namespace waybill {

inline void AddS3Flags(
    CLI::App& command, S3Options& options,
    const std::string& endpoint_description = "URL of the S3 server for s3:// locations") {
  command.add_option("--s3-endpoint", options.endpoint, endpoint_description)->check(CheckNotEmpty);
  command.add_option("--s3-region", options.region, "Region of the bucket")->capture_default_str();
  command
      .add_option("--s3-credentials-file", options.credentials_path,
                  "AWS shared credentials file, whose default profile has the keys")
      ->check(CheckNotEmpty);
  command
      .add_option("--s3-ca-file", options.ca_path,
                  "PEM file of the CAs that replace the system's for an https:// endpoint")
      ->check(CheckNotEmpty);
}

}  // namespace waybill
