#include "cli/client/ingest_inputs.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

#include "cli/client/followed_log.h"
#include "event/timestamp.h"

namespace waybill {
namespace {

// Returns nothing if the contents must select the format.
std::optional<BatchFormat> SelectFormat(const IngestOptions& options, const std::string& path) {
  std::filesystem::path name = absl::AsciiStrToLower(path);
  if (name.extension() == ".gz" || name.extension() == ".zst") name.replace_extension();
  const std::string extension =
      options.format_name.empty() ? name.extension().string() : "." + options.format_name;
  if (extension == ".ndjson" || extension == ".jsonl") return BatchFormat::kNdjson;
  if (extension == ".json") return BatchFormat::kJson;
  if (extension == ".csv" || extension == ".tsv") return BatchFormat::kCsv;
  return std::nullopt;
}

Status CheckFlags(const IngestOptions& options) {
  const bool is_topic = !options.kafka.brokers.empty();
  std::string_view cause;
  if (options.should_follow && (options.paths.size() != 1 || options.paths.front() == "-")) {
    cause = "--follow needs the name of one file";
  } else if (options.should_follow && options.format_name == "json") {
    cause = "--follow needs one event on each line, so --format is ndjson or csv";
  } else if (is_topic && options.format_name == "csv") {
    cause = "--kafka needs records in JSON, so --format cannot be csv";
  } else if (!options.rejects_path.empty() && options.on_invalid == "fail") {
    cause = "--rejects continues after an invalid event, so --on-invalid cannot be fail";
  }
  if (!cause.empty()) return MakeError(StatusCode::kInvalidArgument, "{}", cause);
  for (const std::string& path : options.paths) {
    std::error_code error;
    const std::string target = std::filesystem::canonical(path == "-" ? "/dev/stdin" : path, error);
    if (!options.is_retraction && !options.is_dry_run && IsRetractionPath(target)) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "{} has events that `waybill retract` was to remove; pass it to that command", target);
    }
    if (!std::filesystem::equivalent(path, options.rejects_path, error)) continue;
    return MakeError(StatusCode::kInvalidArgument, "--rejects {} is also an input", path);
  }
  // Otherwise a node decides, with its own zones.
  return options.is_dry_run && !options.timezone.empty() ? LoadTimeZone(options.timezone).status()
                                                         : OkStatus();
}

}  // namespace

StatusOr<IngestInputs> IngestInputs::Prepare(const IngestOptions& options) {
  RETURN_IF_ERROR(CheckFlags(options));
  IngestInputs inputs{.options = options,
                      .dialect = {.decimal_mark = options.decimal_mark,
                                  .escapes = options.escapes,
                                  .should_check_ids = !options.accepts_any_id}};
  if (options.IsEndless()) {
    inputs.names = {options.should_follow ? options.paths.front() : options.kafka.topic};
  } else {
    // A mistyped name fails the command before anything is sent, and a rotation when it is reached.
    for (const std::string& path : options.paths) {
      ASSIGN_OR_RETURN(inputs.files.emplace_back(), InspectInputFile(path));
      inputs.names.push_back(inputs.files.back().name);
    }
  }
  if (!options.mapping_path.empty()) {
    ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(options.mapping_path));
    ASSIGN_OR_RETURN(Mapping mapping, ParseMapping(text, options.mapping_path));
    inputs.dialect.layout = mapping.MakeRecordLayout();
    inputs.mapper =
        std::make_unique<BatchMapper>(std::move(mapping), inputs.dialect, options.batch_size);
  }
  if (!options.rejects_path.empty()) {
    ASSIGN_OR_RETURN(inputs.reject_log, RejectLog::Open(options.rejects_path));
  }
  return inputs;
}

StatusOr<std::unique_ptr<BatchStream>> IngestInputs::OpenStream(size_t index) const {
  if (!options.kafka.brokers.empty()) {
    KafkaOptions kafka = options.kafka;
    // A member of the real group would take partitions from its consumers.
    if (options.is_dry_run) kafka.group += ".dry-run";
    kafka.is_dry_run = options.is_dry_run;
    return OpenKafkaStream(kafka, options.batch_size);
  }
  InputDialect file_dialect = dialect;
  file_dialect.format = SelectFormat(options, options.paths[index]);
  if (options.should_follow) {
    if (file_dialect.format == BatchFormat::kJson) file_dialect.format.reset();
    return OpenFollowedLog(options.paths[index], options.checkpoint_path, file_dialect,
                           options.batch_size);
  }
  ASSIGN_OR_RETURN(auto source, OpenInputSource(files[index], options.GetSaveLocation()));
  return std::make_unique<BatchReader>(std::move(source), names[index], file_dialect,
                                       options.batch_size);
}

bool IngestInputs::HasPipe() const { return std::ranges::any_of(files, &InputFile::IsStream); }

uint64_t IngestInputs::GetTotalSize() const {
  uint64_t total_size = 0;
  for (const InputFile& file : files) total_size += file.status.st_size;
  return HasPipe() ? 0 : total_size;
}

}  // namespace waybill
