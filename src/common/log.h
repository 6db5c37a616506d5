// Structured logging. Any thread may log.
//
//   LogWarning("cannot scrub a part", {{"part", part_id}, {"error", status}});
#pragma once

#include <concepts>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "common/ids.h"
#include "common/status.h"

namespace waybill {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError, kCritical, kOff };

// A string literal, so that it identifies the event, and so that input appears only in fields.
struct LogMessage {
  consteval LogMessage(const char* literal, bool is_audit = false)
      : text(literal), is_audit(is_audit) {}

  std::string_view text;
  bool is_audit;  // Its repetitions are never suppressed.
};

// Refers to its text, so it is valid only within the logging call.
struct LogField {
  using Value = std::variant<bool, int64_t, uint64_t, double, std::string_view, PartId>;

  LogField(std::string_view name, std::string_view text) : name(name), value(text) {}
  LogField(std::string_view name, const Status& status) : name(name), value(GetMessage(status)) {}
  LogField(std::string_view name, PartId id) : name(name), value(id) {}
  template <typename Number>
    requires std::integral<Number> || std::floating_point<Number>
  LogField(std::string_view name, Number number) : name(name), value(WidenNumber(number)) {}

  std::string_view name;
  Value value;

 private:
  static Value WidenNumber(bool flag) { return flag; }
  static Value WidenNumber(std::floating_point auto number) { return double(number); }
  static Value WidenNumber(std::signed_integral auto number) { return int64_t{number}; }
  static Value WidenNumber(std::unsigned_integral auto number) { return uint64_t{number}; }
};

using LogFields = std::initializer_list<LogField>;

struct LogEvent {
  LogLevel level = LogLevel::kInfo;
  std::string_view message;
  std::span<const LogField> fields;
  bool is_audit = false;
};

// Its methods are called on any thread.
class LogSink {
 public:
  virtual ~LogSink() = default;

  virtual void WriteEvent(const LogEvent& event) = 0;
  // Waits a bounded time until the earlier events have left the process.
  virtual void Flush() = 0;
};

// sink must outlive its use. Null selects the default, which writes text to standard error.
void SetLogSink(LogSink* sink);
// The least level that is logged. The default is kInfo.
void SetLogLevel(LogLevel level);
// Call it before the process exits or is replaced.
void FlushLog();

void WriteLog(LogLevel level, LogMessage message, LogFields fields);

inline void LogDebug(LogMessage message, LogFields fields = {}) {
  WriteLog(LogLevel::kDebug, message, fields);
}
inline void LogInfo(LogMessage message, LogFields fields = {}) {
  WriteLog(LogLevel::kInfo, message, fields);
}
inline void LogWarning(LogMessage message, LogFields fields = {}) {
  WriteLog(LogLevel::kWarning, message, fields);
}
inline void LogError(LogMessage message, LogFields fields = {}) {
  WriteLog(LogLevel::kError, message, fields);
}
// Precedes the end of the process, and flushes the log.
inline void LogCritical(LogMessage message, LogFields fields = {}) {
  WriteLog(LogLevel::kCritical, message, fields);
  FlushLog();
}

// level is not kOff.
std::string_view GetLogLevelName(LogLevel level);
// Cuts a field's text, so that one line stays small.
std::string_view TruncateLogText(std::string_view text);
// Returns the message and each NAME=VALUE. Text is quoted and escaped, so the result is one line
// that is safe for a terminal.
std::string FormatLogText(const LogEvent& event);

}  // namespace waybill
