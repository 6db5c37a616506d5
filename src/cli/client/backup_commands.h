// The commands that start a backup or a restore, and those that work on a backup directory without
// a cluster.
#pragma once

#include <optional>

#include "backup/s3/s3_options.h"
#include "cli/client/operation_commands.h"

namespace waybill {

struct BackupDirectoryOptions {
  std::string directory;
  S3Options s3;
  std::vector<std::string> names;
  std::optional<size_t> kept_count;
  bool should_force = false;
  bool is_confirmed = false;
};

struct BackupOrRestoreOptions : SubmitOptions {
  // If it has an endpoint, the command first checks that it can list the location. The nodes use
  // their own settings, so that no request can direct their credentials to another host.
  S3Options s3;
};

// As RunSubmitOperation, after it has made options.directory absolute.
Status RunBackupOrRestore(const BackupOrRestoreOptions& options, OutputFormat format);

Status RunListBackups(const BackupDirectoryOptions& options, OutputFormat format);
// Verifies the named backups, or else the latest. Fails unless every file is intact.
Status RunVerifyBackups(const BackupDirectoryOptions& options, OutputFormat format);
// Deleting a backup needs a confirmation; removing only the files that none needs does not.
Status RunDeleteBackups(const BackupDirectoryOptions& options, OutputFormat format);

}  // namespace waybill
