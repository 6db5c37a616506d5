#include "cli/client/backup_commands.h"

#include <simdjson.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <random>

#include "backup/backup_catalog.h"
#include "backup/backup_deletion.h"
#include "backup/backup_locks.h"
#include "backup/backup_verification.h"
#include "backup/s3/bucket_storage.h"
#include "cli/client/confirmation.h"
#include "cli/client/json_members.h"
#include "event/timestamp.h"
#include "manifest/backup_features.h"
#include "process/run_task.h"
#include "runtime/posix_file_system.h"

namespace waybill {
namespace {

constexpr Duration kProgressInterval = 200ms;

using DirectoryOpener = StatusOr<BackupDirectory> (*)(const StorageSelector&, const std::string&);

StatusOr<BackupDirectory> OpenDirectory(const BackupDirectoryOptions& options,
                                        DirectoryOpener open) {
  static PosixFileSystem file_system;
  if (!IsBucketLocation(options.directory)) return open(file_system, options.directory);
  ASSIGN_OR_RETURN(auto buckets, ConfigureBucketStorage(options.s3));
  return open({file_system, std::move(buckets)}, NormalizeBucketLocation(options.directory));
}

Status CheckBucketAccess(const std::string& location, const S3Options& options) {
  ASSIGN_OR_RETURN(const auto buckets, ConfigureBucketStorage(options));
  if (buckets == nullptr) return OkStatus();
  return buckets->GetFileSystem().ListDirectory(NormalizeBucketLocation(location)).status();
}

Json DescribeBackup(const BackupDirectory& directory, const std::string& name) {
  const StatusOr<proto::BackupDescriptor> descriptor = directory.ReadDescriptor(name);
  if (!descriptor.ok()) return {{"name", name}, {"error", GetMessage(descriptor.status())}};
  return {{"name", name},
          {"start_time", FormatTimestamp(descriptor->start_time_us())},
          {"finish_time", FormatTimestamp(descriptor->finish_time_us())},
          {"hash_ranges", descriptor->manifests_size()},
          {"events", descriptor->totals().row_count()},
          {"parts", descriptor->totals().part_count()},
          {"bytes", descriptor->totals().byte_count()},
          {"error", nullptr}};
}

std::string FormatBackupList(const Json& list) {
  std::vector<TableRow> rows = {{"NAME", "FINISHED", "EVENTS", "PARTS", "SIZE"}};
  std::string notes;
  for (const Json& backup : list["backups"]) {
    const bool is_readable = backup["error"].is_null();
    rows.push_back({FormatCell(backup, "name"), FormatCell(backup, "finish_time"),
                    FormatCell(backup, "events"), FormatCell(backup, "parts"),
                    is_readable ? FormatByteCount(GetCount(backup, "bytes")) : "-"});
    if (!is_readable) notes += EscapeText("Unreadable: " + FormatCell(backup, "error")) + '\n';
  }
  for (const Json& lock : list["locks"]) {
    notes += EscapeText("Running or interrupted: " + lock.get<std::string>()) + '\n';
  }
  return FormatTable(rows) + notes;
}

Task<StatusOr<BackupVerification>> VerifyWithProgress(Runtime& runtime,
                                                      const BackupDirectory& directory,
                                                      const std::string& name) {
  TimePoint next_time = runtime.clock.GetTime();
  const auto show_progress = [&](const BackupVerification& progress) {
    if (runtime.clock.GetTime() < next_time) return;
    next_time = runtime.clock.GetTime() + kProgressInterval;
    ShowProgressLine(fmt::format("backup {}: checked {} of {}", name,
                                 FormatByteCount(progress.checked_byte_count),
                                 FormatByteCount(progress.totals.byte_count())));
  };
  auto result = co_await VerifyBackup(runtime.workers, directory, name, show_progress);
  ClearProgressLine();
  co_return result;
}

Json RenderVerification(const std::string& name, const BackupVerification& verification) {
  Json errors = Json::array();
  for (const Status& error : verification.errors) errors.push_back(GetMessage(error));
  return {{"name", name},
          {"ok", verification.errors.empty()},
          {"events", verification.totals.row_count()},
          {"checked_parts", verification.checked_part_count},
          {"checked_bytes", verification.checked_byte_count},
          {"error_count", verification.errors.size()},
          {"errors", std::move(errors)}};
}

std::string FormatVerification(const std::string& name, const BackupVerification& verification) {
  std::string text;
  for (const Status& error : verification.errors) text += EscapeText(GetMessage(error)) + '\n';
  const char* const failure = std::ranges::all_of(verification.errors, absl::IsFailedPrecondition)
                                  ? "UNREADABLE"
                                  : "DAMAGED";
  return text + fmt::format("Backup {} is {}: {} in {}, {}.\n", name,
                            verification.errors.empty() ? "intact" : failure,
                            FormatCount(verification.totals.row_count(), "event"),
                            FormatCount(verification.totals.part_count(), "part"),
                            FormatByteCount(verification.totals.byte_count()));
}

// Runs before the deletion takes its lock, which an interrupted prompt would leave behind.
StatusOr<std::vector<std::string>> ConfirmDeletedNames(const BackupDirectory& directory,
                                                       const BackupDirectoryOptions& options) {
  std::vector<std::string> names = options.names;
  for (const std::string& name : names) {
    RETURN_IF_ERROR(CheckBackupName(name));
    RETURN_IF_ERROR(FindBackup(directory, name).status());
  }
  if (options.kept_count) {
    ASSIGN_OR_RETURN(names, ListSurplusBackups(directory, *options.kept_count));
  }
  // The arguments name the deletion, so a script needs no flag.
  if (names.empty() || !HasTerminal()) return names;
  RETURN_IF_ERROR(
      ConfirmChange(fmt::format("this permanently deletes {}: {}",
                                FormatCount(names.size(), "backup"), fmt::join(names, ", ")),
                    options.is_confirmed));
  return names;
}

}  // namespace

// The nodes resolve symbolic links, because this machine need not see the directory.
Status RunBackupOrRestore(const BackupOrRestoreOptions& options, OutputFormat format) {
  if (options.directory.empty()) return absl::InvalidArgumentError("the directory is empty");
  if (IsBucketLocation(options.directory)) {
    RETURN_IF_ERROR(CheckBucketAccess(options.directory, options.s3));
    return RunSubmitOperation(options, format);
  }
  SubmitOptions absolute_options = options;
  std::error_code error;
  absolute_options.directory = std::filesystem::absolute(options.directory, error);
  if (error) {
    return MakeError(StatusCode::kInvalidArgument, "cannot resolve {:?}: {}", options.directory,
                     error.message());
  }
  if (!simdjson::validate_utf8(absolute_options.directory)) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "the directory {:?} is not valid UTF-8; rename it, or name a symbolic link to it",
        absolute_options.directory);
  }
  return RunSubmitOperation(absolute_options, format);
}

Status RunListBackups(const BackupDirectoryOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const auto directory, OpenDirectory(options, BackupDirectory::OpenForReading));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, ListRestorableBackups(directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> lock_names, ListLocks(directory));
  Json list = {{"cluster_id", fmt::format("{:016x}", directory.GetClusterId())},
               {"backups", Json::array()},
               {"locks", lock_names}};
  for (const std::string& name : names) list["backups"].push_back(DescribeBackup(directory, name));
  format == OutputFormat::kJson ? PrintJson(list) : PrintText(FormatBackupList(list));
  const auto is_unreadable = [](const Json& backup) { return HasString(backup, "error"); };
  const auto unreadable_count =
      std::count_if(list["backups"].begin(), list["backups"].end(), is_unreadable);
  if (unreadable_count == 0) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "{} descriptor(s) are missing or unreadable",
                   unreadable_count);
}

Status RunVerifyBackups(const BackupDirectoryOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const auto directory, OpenDirectory(options, BackupDirectory::OpenForReading));
  std::vector<std::string> names = options.names;
  if (names.empty()) names.emplace_back();
  for (std::string& name : names) {
    ASSIGN_OR_RETURN(name, FindBackup(directory, name));
  }
  Json reports = Json::array();
  uint64_t error_count = 0;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const auto verification, RunTask(VerifyWithProgress, directory, name));
    error_count += verification.errors.size();
    reports.push_back(RenderVerification(name, verification));
    if (format == OutputFormat::kText) PrintText(FormatVerification(name, verification));
  }
  if (format == OutputFormat::kJson) PrintJson({{"ok", error_count == 0}, {"backups", reports}});
  if (error_count == 0) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "{} file(s) are missing, damaged or unreadable",
                   error_count);
}

Status RunDeleteBackups(const BackupDirectoryOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const auto directory, OpenDirectory(options, BackupDirectory::Open));
  ASSIGN_OR_RETURN(const auto names, ConfirmDeletedNames(directory, options));
  std::random_device device;
  ASSIGN_OR_RETURN(const DeletionResult result,
                   DeleteBackups(directory, {.names = names,
                                             .kept_count = options.kept_count.value_or(0),
                                             .should_break_locks = options.should_force,
                                             .nonce = uint64_t{device()} << 32 | device()}));
  if (format == OutputFormat::kJson) {
    PrintJson({{"deleted", result.deleted_names},
               {"removed_files", result.removed_file_count},
               {"removed_bytes", result.removed_byte_count}});
    return OkStatus();
  }
  for (const std::string& name : result.deleted_names) PrintText("Deleted backup " + name + ".\n");
  PrintText(fmt::format("Removed {}, {}.\n",
                        FormatCount(result.removed_file_count, "unreferenced file"),
                        FormatByteCount(result.removed_byte_count)));
  return OkStatus();
}

}  // namespace waybill
