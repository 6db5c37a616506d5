#pragma once

#include "cli/client/connection.h"
#include "cli/client/kafka_stream.h"
#include "cli/client/saved_input_name.h"
#include "event/input/csv_escapes.h"
#include "event/input/csv_values.h"

namespace waybill {

struct IngestOptions {
  // Whether only a signal or an error ends the input.
  bool IsEndless() const { return should_follow || !kafka.brokers.empty(); }
  SavedInputLocation GetSaveLocation() const { return {unsent_directory, is_retraction}; }
  bool ShouldReportInvalid() const { return on_invalid == "report" || !rejects_path.empty(); }

  ConnectionOptions connection;
  std::vector<std::string> paths;  // "-" is standard input.
  std::string format_name;         // Empty: by the extension, or else by the first character.
  bool should_follow = false;
  std::string checkpoint_path;
  KafkaOptions kafka;
  std::string mapping_path;
  bool is_dry_run = false;
  std::string timezone;
  std::string on_invalid;  // Empty: "report" with a rejects_path, and otherwise "fail".
  std::string rejects_path;
  DecimalMark decimal_mark = DecimalMark::kUnstated;
  CsvEscapes escapes = CsvEscapes::kUnstated;
  bool accepts_any_id = false;
  bool is_retraction = false;  // The events are retracted, not saved.
  bool has_stated_timeout =
      false;  // Otherwise the batches of a stream are retried without a limit.
  std::string unsent_directory = ".";
  size_t batch_size = 5000;
  size_t concurrency = 8;
};

// Sends the inputs in concurrent batches, and keeps the order of the events of one shipment and
// time. After a failure or a signal it sends no more, waits for the requests in flight, and reports
// how much was saved. What it has consumed from a stream and not stored goes to files.
Status RunIngest(const IngestOptions& options, OutputFormat format);

}  // namespace waybill
