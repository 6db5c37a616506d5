#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/bytes.h"
#include "common/log.h"
#include "runtime/clock.h"

namespace waybill {

enum class LogFormat : uint8_t {
  kAutomatic,  // kText for a terminal, and otherwise kJson.
  kJson,
  kText,
};

struct LogOptions {
  LogLevel level = LogLevel::kInfo;
  LogFormat format = LogFormat::kAutomatic;
  // Files that are kept below max_file_bytes, as RotateLogFile describes.
  std::vector<std::string> rotated_paths;
  uint64_t max_file_bytes = 8 * kMiB;
};

struct LogCounters {
  std::array<uint64_t, size_t(LogLevel::kOff)> event_counts{};  // By level, written or not.
  uint64_t suppressed_count = 0;                                // By the rate limit.
  uint64_t dropped_count = 0;  // By a full queue or a failed write.
};

// Writes one line for each event on a thread of its own, so that a blocked descriptor delays no
// caller. It limits the rate of each message, and drops lines while its queue is full. The output
// reports both counts. See journal/logging.md.
class LogWriter final : public LogSink {
 public:
  // Above kDebug, one message may be written kBurstSize times at once, and then once per interval.
  static constexpr int kBurstSize = 200;
  static constexpr Duration kRepeatInterval = 1s;
  static constexpr size_t kMaxQueueBytes = kMiB;

  LogWriter(int descriptor, std::string process_name, LogOptions options);
  // Waits for the queued lines, without a timeout.
  ~LogWriter() override;

  void WriteEvent(const LogEvent& event) override;
  void Flush() override;
  // Queues a line of another program as it is, without a rate limit. line has no line end.
  void WriteLine(std::string_view line);

  LogCounters GetCounters();

 private:
  struct MessageRate {
    TimePoint burst_recovery_time;  // When a whole burst is allowed again.
    uint64_t suppressed_count = 0;  // Since the last line with this message.
  };

  std::string FormatLine(const LogEvent& event) const;
  // The caller of these holds mutex_.
  bool AdmitEvent(MessageRate& rate);
  void QueueLine(const LogEvent& event);
  void QueueDropReport();

  void RunWrites();
  // Returns the bytes that an error has left unwritten.
  std::string_view WriteBytes(std::string_view bytes) const;

  const int descriptor_;
  const std::string process_name_;
  const LogOptions options_;
  const bool is_json_;

  std::mutex mutex_;
  std::condition_variable changed_;
  absl::flat_hash_map<std::string_view, MessageRate> rates_;  // The keys are literals.
  LogCounters counters_;
  uint64_t reported_drop_count_ = 0;
  std::string queue_;
  bool is_writing_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace waybill
