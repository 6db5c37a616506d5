#include "server/log_writer.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "event/timestamp.h"
#include "process/output.h"
#include "server/log_rotation.h"

namespace waybill {
namespace {

constexpr Duration kFlushTimeout = 2s;
constexpr Duration kRotationInterval = 2s;

Json ConvertToJson(std::string_view text) { return TruncateLogText(text); }
Json ConvertToJson(PartId id) { return FormatPartId(id); }
Json ConvertToJson(auto number) { return number; }

}  // namespace

LogWriter::LogWriter(int descriptor, std::string process_name, LogOptions options)
    : descriptor_(descriptor),
      process_name_(std::move(process_name)),
      options_(std::move(options)),
      is_json_(options_.format == LogFormat::kAutomatic ? isatty(descriptor) == 0
                                                        : options_.format == LogFormat::kJson),
      thread_([this] { RunWrites(); }) {}

LogWriter::~LogWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void LogWriter::WriteEvent(const LogEvent& event) {
  const std::lock_guard lock(mutex_);
  ++counters_.event_counts[size_t(event.level)];
  MessageRate& rate = rates_[event.message];
  if (event.level != LogLevel::kDebug && !event.is_audit && !AdmitEvent(rate)) return;
  if (queue_.size() >= kMaxQueueBytes && event.level != LogLevel::kCritical) {
    ++counters_.dropped_count;
    return;
  }
  std::vector<LogField> fields(event.fields.begin(), event.fields.end());
  if (rate.suppressed_count > 0) {
    fields.emplace_back("suppressed", std::exchange(rate.suppressed_count, 0));
  }
  QueueLine({event.level, event.message, fields});
  changed_.notify_all();
}

void LogWriter::WriteLine(std::string_view line) {
  const std::lock_guard lock(mutex_);
  if (queue_.size() >= kMaxQueueBytes) {
    ++counters_.dropped_count;
    return;
  }
  queue_.append(line).push_back('\n');
  changed_.notify_all();
}

void LogWriter::Flush() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kFlushTimeout, [this] { return queue_.empty() && !is_writing_; });
}

LogCounters LogWriter::GetCounters() {
  const std::lock_guard lock(mutex_);
  return counters_;
}

std::string LogWriter::FormatLine(const LogEvent& event) const {
  const std::string time =
      FormatTimestamp(std::chrono::system_clock::now().time_since_epoch() / 1us);
  const std::string_view level = GetLogLevelName(event.level);
  if (!is_json_) {
    return fmt::format("{} {} {}: {}\n", time, level, EscapeText(process_name_),
                       FormatLogText(event));
  }
  Json line = {
      {"time", time}, {"level", level}, {"process", process_name_}, {"message", event.message}};
  for (const LogField& field : event.fields) {
    line.emplace(std::string(field.name),
                 std::visit([](auto value) { return ConvertToJson(value); }, field.value));
  }
  // Only printable ASCII, so that the file is safe to print too.
  return line.dump(-1, ' ', true, Json::error_handler_t::replace) + '\n';
}

bool LogWriter::AdmitEvent(MessageRate& rate) {
  const TimePoint now = std::chrono::steady_clock::now();
  const TimePoint recovery_time = std::max(rate.burst_recovery_time, now) + kRepeatInterval;
  if (recovery_time - now > kBurstSize * kRepeatInterval) {
    ++rate.suppressed_count;
    ++counters_.suppressed_count;
    return false;
  }
  rate.burst_recovery_time = recovery_time;
  return true;
}

void LogWriter::QueueLine(const LogEvent& event) { queue_ += FormatLine(event); }

void LogWriter::QueueDropReport() {
  const uint64_t count =
      counters_.dropped_count - std::exchange(reported_drop_count_, counters_.dropped_count);
  if (count == 0) return;
  const LogField field("count", count);
  QueueLine({LogLevel::kWarning, "dropped log lines that could not be written", {&field, 1}});
}

void LogWriter::RunWrites() {
  pthread_setname_np(pthread_self(), "wb-log");
  const auto has_work = [this] { return is_stopping_ || !queue_.empty(); };
  bool has_partial_line = false;
  std::unique_lock lock(mutex_);
  while (!is_stopping_ || !queue_.empty()) {
    if (options_.rotated_paths.empty()) {
      changed_.wait(lock, has_work);
    } else {
      changed_.wait_for(lock, kRotationInterval, has_work);
    }
    const std::string lines = std::exchange(queue_, {});
    is_writing_ = true;
    lock.unlock();
    for (const std::string& path : options_.rotated_paths) {
      RotateLogFile(path, options_.max_file_bytes);
    }
    if (has_partial_line) has_partial_line = !WriteBytes("\n").empty();
    const std::string_view unwritten =
        has_partial_line ? std::string_view(lines) : WriteBytes(lines);
    const size_t written_size = lines.size() - unwritten.size();
    has_partial_line |= written_size > 0 && lines[written_size - 1] != '\n';
    lock.lock();
    is_writing_ = false;
    counters_.dropped_count += std::ranges::count(unwritten, '\n');
    if (unwritten.empty() && !lines.empty()) QueueDropReport();
    changed_.notify_all();
  }
}

std::string_view LogWriter::WriteBytes(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
    if (size >= 0) {
      bytes.remove_prefix(size);
    } else if (errno == EAGAIN) {  // The parent process chooses whether the descriptor blocks.
      pollfd request{.fd = descriptor_, .events = POLLOUT};
      poll(&request, 1, -1);
    } else {
      break;
    }
  }
  return bytes;
}

}  // namespace waybill
