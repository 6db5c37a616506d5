#include "cli/flags/ingest_flags.h"

#include "cli/client/ingest.h"
#include "cli/flags/client_command.h"
#include "event/event_limits.h"

namespace waybill {
namespace {

constexpr int64_t kMaxConcurrency = 256;

void AddInputFlags(CLI::App& command, IngestOptions& options) {
  CLI::Option* const files = command.add_option(
      "files", options.paths, "Input files, optionally in gzip or zstd; - is standard input");
  CLI::Option* const follow = command.add_flag(
      "--follow", options.should_follow, "Send the lines of a growing file, through its rotations");
  command
      .add_option("--checkpoint", options.checkpoint_path,
                  "File from which a restarted --follow continues")
      ->check(CheckNotEmpty)
      ->needs(follow);
  KafkaOptions& kafka = options.kafka;
  CLI::Option* const brokers =
      command
          .add_option("--kafka", kafka.brokers,
                      "Consume a topic from these brokers, HOST:PORT[,...]")
          ->check(CheckNotEmpty)
          ->excludes(files, follow);
  brokers->needs(command.add_option("--topic", kafka.topic, "Kafka topic")
                     ->check(CheckNotEmpty)
                     ->needs(brokers));
  brokers->needs(command.add_option("--group", kafka.group, "Kafka consumer group")
                     ->check(CheckNotEmpty)
                     ->needs(brokers));
  command.add_option("--kafka-option", kafka.settings, "KEY=VALUE for librdkafka; repeatable")
      ->allow_extra_args(false)
      ->needs(brokers);
  command
      .add_option("--kafka-option-file", kafka.settings_path,
                  "File with a KEY=VALUE on each line, for secrets")
      ->check(CheckNotEmpty)
      ->needs(brokers);
  command.callback([files, brokers] {
    if (files->empty() && brokers->empty()) throw CLI::RequiredError("files");
  });
  command
      .add_flag("--dry-run", options.is_dry_run, "Print the events as NDJSON, and store nothing")
      ->excludes("--checkpoint");
}

}  // namespace

void AddIngestCommand(CommandSet& commands) {
  auto& options = commands.CreateOptions<IngestOptions>();
  CLI::App& command = AddClientCommand(
      commands, "ingest", "Save the events of files, a pipe or a topic", options, RunIngest);
  AddInputFlags(command, options);
  AddBatchFlags(command, options);
}

void AddBatchFlags(CLI::App& command, IngestOptions& options) {
  command.add_option("--mapping", options.mapping_path, "TOML file that maps payloads to events")
      ->check(CheckNotEmpty);
  command
      .add_option("--format", options.format_name, "By default, from the extension or the contents")
      ->check(CLI::IsMember({"ndjson", "json", "csv"}));
  command.add_flag_callback(
      "--decimal-comma", [&options] { options.decimal_mark = DecimalMark::kComma; },
      "In CSV, read 1,250 as 1.25 and 1.250 as 1250");
  command
      .add_flag_callback(
          "--decimal-point", [&options] { options.decimal_mark = DecimalMark::kPoint; },
          "In CSV, read 1.250 as 1.25 and 1,250 as 1250")
      ->excludes("--decimal-comma");
  command.add_flag_callback(
      "--backslash-escapes", [&options] { options.escapes = CsvEscapes::kBackslash; },
      "In CSV, decode the escapes and null markers of a database dump");
  command
      .add_flag_callback(
          "--no-backslash-escapes", [&options] { options.escapes = CsvEscapes::kNone; },
          "In CSV, read every backslash as text")
      ->excludes("--backslash-escapes");
  command.add_flag("--no-check-ids", options.accepts_any_id,
                   "Accept ids that are padded, or look rounded or decorated by a spreadsheet");
  command.get_option("--timeout")
      ->description(
          "Seconds to keep retrying a request; for a pipe, --follow or --kafka, by default without "
          "a limit")
      ->each([&options](const std::string& /*value*/) { options.has_stated_timeout = true; });
  command
      .add_option("--unsent-dir", options.unsent_directory,
                  "Directory for the input of a pipe that is not stored")
      ->envname("WAYBILL_UNSENT_DIR")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command.add_option("--timezone", options.timezone, "IANA zone for times without an offset")
      ->check(CheckNotEmpty);
  command
      .add_option("--on-invalid", options.on_invalid,
                  "fail, the default, stops at an invalid event; report lists it and continues")
      ->check(CLI::IsMember({"fail", "report"}));
  command
      .add_option("--rejects", options.rejects_path,
                  "Append each invalid event to this file, and continue")
      ->check(CheckNotEmpty);
  command.add_option("--batch-size", options.batch_size, "Most events in one request")
      ->check(MakeRangeValidator(1, kMaxRejectedEvents))  // So that each can be reported.
      ->capture_default_str();
  command.add_option("--concurrency", options.concurrency, "Most requests in flight")
      ->check(MakeRangeValidator(1, kMaxConcurrency))
      ->capture_default_str();
}

}  // namespace waybill
