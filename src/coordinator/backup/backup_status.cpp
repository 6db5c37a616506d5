#include "coordinator/backup/backup_status.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <simdjson.h>

#include <algorithm>

#include "manifest/backup_features.h"

namespace waybill {
namespace {

constexpr size_t kMaxDirectorySize = 1024;
// With the longest name of a file, a key stays within the 1,024 bytes that S3 allows.
constexpr size_t kMaxBucketLocationSize = 900;
constexpr size_t kMaxNameSize = 64;
constexpr size_t kMaxErrorSize = 4 * kKiB;

// In the order of proto::BackupPhase.
constexpr const char* kBackupPhases[] = {"check the directory on every node", "copy the shards",
                                         "check the files and write the descriptor"};
constexpr const char* kRestorePhases[] = {"check the backup on every node", "insert the events"};

// No error quotes the text before a bucket's name is accepted, since it may have a password.
Status CheckBucketLocation(std::string_view location) {
  const std::vector<std::string> names =
      absl::StrSplit(NormalizeBucketLocation(location.substr(kBucketScheme.size())), '/');
  const auto is_bucket_byte = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_';
  };
  const std::string& bucket = names.front();
  if (bucket.size() < 3 || bucket.size() > 63 || !std::ranges::all_of(bucket, is_bucket_byte)) {
    return absl::InvalidArgumentError(
        "the bucket of the location s3://BUCKET/PREFIX must have 3 to 63 letters, digits, periods, "
        "hyphens or underscores; a host belongs in s3_endpoint, and keys in s3_credentials_file");
  }
  const auto is_invalid_name = [](const std::string& name) {
    return name.empty() || name == "." || name == ".." || !simdjson::validate_utf8(name) ||
           std::ranges::any_of(name, absl::ascii_iscntrl);
  };
  if (location.size() > kMaxBucketLocationSize || std::ranges::any_of(names, is_invalid_name)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the backup location is {:?}; expected at most {} bytes of UTF-8 without "
                     "control characters, and no empty name, \".\" or \"..\" in the prefix",
                     location, kMaxBucketLocationSize);
  }
  return OkStatus();
}

}  // namespace

std::string FormatError(const Status& error) {
  std::string text(GetMessage(error).substr(0, kMaxErrorSize));
  return simdjson::validate_utf8(text) ? text : absl::CHexEscape(text);
}

Status CheckBackupLocation(std::string_view location) {
  if (IsBucketLocation(location)) return CheckBucketLocation(location);
  // The grammar of RFC 3986, section 3.1.
  const auto scheme_end = std::ranges::find_if_not(location, [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '+' || byte == '-' || byte == '.';
  });
  const bool has_scheme =
      scheme_end != location.end() && *scheme_end == ':' && absl::ascii_isalpha(location.front());
  // The command line of release 3 prepends its working directory to a URL.
  if (!has_scheme && location.find("://") == std::string_view::npos) return OkStatus();
  return MakeError(
      StatusCode::kInvalidArgument,
      "the backup location {:?} has a URL scheme, and is not s3://BUCKET/PREFIX; expected "
      "that or the path of a directory, with \"./\" before a relative one that has a colon",
      location);
}

Status CheckBackupFields(const proto::OperationSpec& spec) {
  const std::string& directory = spec.directory();
  if (spec.kind() != proto::OPERATION_KIND_RESTORE && !spec.backup_name().empty()) {
    return absl::InvalidArgumentError("only a restore takes a backup name");
  }
  if (!IsBackupOrRestore(spec)) {
    if (directory.empty()) return OkStatus();
    return absl::InvalidArgumentError("only a backup or a restore takes a directory");
  }
  if (directory.size() > kMaxDirectorySize || spec.backup_name().size() > kMaxNameSize) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the directory may have {} bytes at most, and the backup name {}",
                     kMaxDirectorySize, kMaxNameSize);
  }
  RETURN_IF_ERROR(CheckBackupLocation(directory));
  if (IsBucketLocation(directory)) return OkStatus();
  if (!directory.starts_with('/') ||
      std::ranges::any_of(directory, [](char byte) { return std::iscntrl(uint8_t(byte)) != 0; })) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the directory is {:?}; expected an absolute path without control characters",
                     directory);
  }
  return OkStatus();
}

Status AdmitBackupOrRestore(const ClusterView& view, proto::Operation& operation) {
  const bool is_backup = operation.spec().kind() == proto::OPERATION_KIND_BACKUP;
  for (const auto& [id, other] : view.operations) {
    if (HasFinished(other) || other.spec().kind() != operation.spec().kind()) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "operation {} is another {}; wait for it or cancel it", id,
                     is_backup ? "backup" : "restore");
  }
  operation.mutable_backup()->set_name(
      is_backup
          ? absl::FormatTime("%Y%m%dT%H%M%E3SZ", absl::FromUnixMicros(operation.start_time_us()),
                             absl::UTCTimeZone())
          : operation.spec().backup_name());
  return OkStatus();
}

void AddCounts(const proto::BackupCounts& counts, proto::BackupCounts& sum) {
  sum.set_copied_part_count(sum.copied_part_count() + counts.copied_part_count());
  sum.set_copied_byte_count(sum.copied_byte_count() + counts.copied_byte_count());
  sum.set_reused_part_count(sum.reused_part_count() + counts.reused_part_count());
  sum.set_reused_byte_count(sum.reused_byte_count() + counts.reused_byte_count());
  sum.set_verified_byte_count(sum.verified_byte_count() + counts.verified_byte_count());
  sum.set_repaired_part_count(sum.repaired_part_count() + counts.repaired_part_count());
  sum.set_inserted_count(sum.inserted_count() + counts.inserted_count());
  sum.set_duplicate_count(sum.duplicate_count() + counts.duplicate_count());
  sum.set_erased_count(sum.erased_count() + counts.erased_count());
  sum.set_expired_count(sum.expired_count() + counts.expired_count());
  sum.set_omitted_count(sum.omitted_count() + counts.omitted_count());
  sum.set_uncertain_count(sum.uncertain_count() + counts.uncertain_count());
  sum.set_file_error_count(sum.file_error_count() + counts.file_error_count());
}

uint64_t CountRestoredEvents(const proto::BackupCounts& counts) {
  return counts.inserted_count() + counts.duplicate_count() + counts.expired_count();
}

const proto::BackupProgress& GetBackupProgress(const ClusterView& view,
                                               const proto::Operation& operation) {
  const auto found = view.backup_summaries.find(operation.id());
  return found == view.backup_summaries.end() || HasFinished(operation) ? operation.backup()
                                                                        : found->second;
}

ByteCounts CountBackupBytes(const ClusterView& view, const proto::Operation& operation) {
  const proto::BackupProgress& progress = GetBackupProgress(view, operation);
  const proto::BackupTotals& totals = progress.totals();
  if (operation.spec().kind() == proto::OPERATION_KIND_BACKUP) {
    return {progress.counts().copied_byte_count(), progress.remaining_byte_count()};
  }
  if (totals.row_count() == 0) return {};
  const uint64_t row_count = std::min(CountRestoredEvents(progress.counts()), totals.row_count());
  const auto byte_count =
      uint64_t(__uint128_t{totals.byte_count()} * row_count / totals.row_count());
  return {byte_count, HasFinished(operation) ? 0 : totals.byte_count() - byte_count};
}

void DescribeBackupPhases(const ClusterView& view, proto::OperationStatus& status) {
  proto::Operation& operation = *status.mutable_operation();
  *operation.mutable_backup() = GetBackupProgress(view, operation);
  operation.mutable_backup()->clear_ranges();
  const ByteCounts counts = CountBackupBytes(view, operation);
  std::span<const char* const> descriptions = kRestorePhases;
  if (operation.spec().kind() == proto::OPERATION_KIND_BACKUP) descriptions = kBackupPhases;
  for (const char* description : descriptions) {
    const int phase = operation.steps_size();
    proto::OperationStep& step = *operation.add_steps();
    step.set_is_done(phase < operation.backup().phase() ||
                     operation.state() == proto::OPERATION_STATE_DONE);
    if (phase == proto::BACKUP_PHASE_COPYING) {
      step.set_byte_count(counts.copied_byte_count + counts.remaining_byte_count);
    }
    status.add_step_descriptions(description);
  }
}

}  // namespace waybill
