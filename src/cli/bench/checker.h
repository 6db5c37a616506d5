// Compares the cluster's answers with the events that were sent. It shares no code with the
// server's codecs, so that a bug in them cannot hide itself.
#pragma once

#include <simdjson.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/bench/error_log.h"
#include "cli/bench/event_generator.h"
#include "cli/bench/ledger.h"

namespace waybill {

// What the threads of a run share.
struct BenchWorkload {
  BenchWorkload(const GeneratorConfig& config, uint64_t batch_count, uint32_t batch_size)
      : generator(config), ledger(batch_count, batch_size) {}

  BenchEventGenerator generator;
  Ledger ledger;
  ErrorLog errors;
};

// Records each wrong answer in the workload's error log. Use one for each thread.
class AnswerChecker {
 public:
  explicit AnswerChecker(BenchWorkload& workload) : workload_(workload) {}

  // Each body is that of a 200 response.

  // Also records the acknowledgement in the ledger.
  void CheckAcknowledgement(uint64_t batch, std::string_view body, TimePoint time);
  // The timeline must hold each of the shipment's events that was acknowledged by required_time.
  void CheckTimeline(uint64_t shipment, TimePoint required_time, std::string_view body);
  // Returns the index of the event if it is one that this run sent. Ignores other shipments.
  std::optional<uint64_t> CheckExportLine(std::string_view line);

 private:
  bool ParseObject(std::string_view text, simdjson::dom::object& object);
  // Returns the index of the event if it was sent, and leaves its correct form in expected_.
  std::optional<uint64_t> CheckEvent(simdjson::dom::element event);
  void ReportMalformed(std::string_view subject, std::string_view text);

  BenchWorkload& workload_;
  simdjson::dom::parser parser_;
  GeneratedEvent expected_;
};

// Checks that one export, made after the last write, holds each acknowledged event exactly once.
class ExportChecker {
 public:
  explicit ExportChecker(BenchWorkload& workload);

  // Each line ends with a newline.
  void CheckLines(std::string_view lines);
  // How many different events of this run the export has held so far.
  uint64_t GetExportedCount() const { return exported_count_; }
  // Call it at the end of the export. Returns how many acknowledged events it held.
  uint64_t CheckCompleteness();

 private:
  void CheckLine(std::string_view line);

  BenchWorkload& workload_;
  AnswerChecker checker_;
  std::vector<bool> is_exported_;  // By event index.
  uint64_t exported_count_ = 0;
};

}  // namespace waybill
