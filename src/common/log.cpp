#include "common/log.h"

#include <array>
#include <atomic>
#include <cstdio>

#include "common/bytes.h"

namespace waybill {
namespace {

constexpr size_t kMaxFieldSize = 4 * kKiB;

std::atomic<LogSink*> current_sink = nullptr;
std::atomic<LogLevel> min_level = LogLevel::kInfo;

std::string FormatValue(std::string_view text) {
  return fmt::format("{:?}", TruncateLogText(text));
}
std::string FormatValue(const auto& value) { return fmt::format("{}", value); }

}  // namespace

void SetLogSink(LogSink* sink) { current_sink = sink; }

void SetLogLevel(LogLevel level) { min_level = level; }

void FlushLog() {
  if (LogSink* const sink = current_sink) sink->Flush();
}

void WriteLog(LogLevel level, LogMessage message, LogFields fields) {
  if (level < min_level && (!message.is_audit || min_level == LogLevel::kOff)) return;
  const LogEvent event{level, message.text, fields, message.is_audit};
  if (LogSink* const sink = current_sink) {
    sink->WriteEvent(event);
  } else {
    std::fputs(fmt::format("{} {}\n", GetLogLevelName(level), FormatLogText(event)).c_str(),
               stderr);
  }
}

std::string_view GetLogLevelName(LogLevel level) {
  constexpr std::array kNames = {"debug", "info", "warning", "error", "critical"};
  return kNames.at(size_t(level));
}

std::string_view TruncateLogText(std::string_view text) { return text.substr(0, kMaxFieldSize); }

std::string FormatLogText(const LogEvent& event) {
  std::string text(event.message);
  for (const LogField& field : event.fields) {
    text +=
        fmt::format(" {}={}", field.name,
                    std::visit([](const auto& value) { return FormatValue(value); }, field.value));
  }
  return text;
}

}  // namespace waybill
