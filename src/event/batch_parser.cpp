#include "event/batch_parser.h"

#include <algorithm>

#include "event/event_parser.h"
#include "event/event_renderer.h"

namespace waybill {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Returns the size of the JSON value at the start of text, judging only by its quotes and
// brackets, or nothing if they are not closed.
std::optional<size_t> MeasureJsonValue(std::string_view text) {
  size_t depth = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      for (++index; index < text.size() && text[index] != '"'; ++index) {
        if (text[index] == '\\') ++index;
      }
    } else if (character == '{' || character == '[') {
      ++depth;
    } else if (character == '}' || character == ']') {
      if (depth == 0) return index;
      if (--depth == 0) return index + 1;
    } else if (character == ',' && depth == 0) {
      return index;
    }
  }
  return std::nullopt;
}

// Cuts a batch into events and parses each alone. That confines an error to its event, and bounds
// the parser's memory by the size of one event.
class BatchParser {
 public:
  BatchParser(std::string_view text, const BatchOptions& options)
      : options_(options), remaining_(text), event_parser_(options.time_zone, options.cutoff_us) {}

  StatusOr<ParsedBatch> ParseEvents() && {
    if (remaining_.starts_with(kByteOrderMark)) remaining_.remove_prefix(kByteOrderMark.size());
    batch_.rows.reserve(std::min(remaining_.size(), options_.max_row_count * kKiB));
    RETURN_IF_ERROR(options_.format == BatchFormat::kNdjson ? ParseLines() : ParseJsonBody());
    return std::move(batch_);
  }

 private:
  Status ParseLines() {
    while (!IsFull() && SkipWhitespace()) {
      RETURN_IF_ERROR(ConsumeEvent(std::min(remaining_.find('\n'), remaining_.size())));
    }
    return OkStatus();
  }

  Status ParseJsonBody() {
    if (!SkipWhitespace()) return OkStatus();
    is_array_ = ConsumeCharacter('[');
    if (!is_array_ && !remaining_.starts_with('{')) return MakeSyntaxError("an object or an array");
    RETURN_IF_ERROR(is_array_ ? ParseArrayElements() : ConsumeJsonValue());
    if (IsFull() || !SkipWhitespace()) return OkStatus();
    return MakeSyntaxError("the end of the body (one event per line is application/x-ndjson)");
  }

  Status ParseArrayElements() {
    if (ConsumeCharacter(']')) return OkStatus();
    do {
      RETURN_IF_ERROR(ConsumeJsonValue());
      if (IsFull()) return OkStatus();
    } while (ConsumeCharacter(','));
    return ConsumeCharacter(']') ? OkStatus() : MakeSyntaxError("a comma or a closing bracket");
  }

  Status ConsumeJsonValue() {
    SkipWhitespace();
    const size_t size = MeasureJsonValue(remaining_).value_or(0);
    if (size == 0) return MakeSyntaxError("a complete object");
    const auto newline_count = std::ranges::count(remaining_.substr(0, size), '\n');
    RETURN_IF_ERROR(ConsumeEvent(size));
    line_ += newline_count;
    return OkStatus();
  }

  // Parses the next size bytes as one event.
  Status ConsumeEvent(size_t size) {
    const std::string_view text = TrimTrailingWhitespace(remaining_.substr(0, size));
    const size_t readable_size = remaining_.size();
    remaining_.remove_prefix(size);
    if (text.size() > kMaxEventSize && !IsExportedEvent(text)) {
      return RejectEvent(
          MakeError(StatusCode::kOutOfRange, "the event has {} bytes; the limit is {}", text.size(),
                    kMaxEventSize),
          std::nullopt);
    }
    const Status status = event_parser_.ParseEvent(text, batch_.rows, readable_size);
    if (!status.ok()) return RejectEvent(status, event_parser_.GetInvalidField());
    ++batch_.row_count;
    if (batch_.rows.size() <= kMaxBatchSize) return OkStatus();
    return MakeError(StatusCode::kOutOfRange,
                     "line {}: the batch exceeds {} bytes with its numbers in canonical form",
                     line_, kMaxBatchSize);
  }

  // An export can spell an accepted event in more bytes, and must still be accepted again.
  bool IsExportedEvent(std::string_view text) {
    std::string row;
    if (text.size() > kMaxExportedEventSize || !event_parser_.ParseEvent(text, row).ok()) {
      return false;
    }
    std::string exported_text;
    AppendEventJson(RowView(row.data()), exported_text);
    return exported_text == text;
  }

  Status RejectEvent(const Status& cause, const std::optional<std::string>& field) {
    const auto index = uint32_t(batch_.row_count + batch_.rejected.size());
    Status error =
        AddContext(cause, is_array_ ? fmt::format("line {}, array index {}", line_, index)
                                    : fmt::format("line {}", line_));
    if (!options_.should_report_invalid) return error;
    if (batch_.rejected.size() == kMaxRejectedEvents) {
      return MakeError(StatusCode::kOutOfRange,
                       "the batch has more than {} invalid events; the first is at {}",
                       kMaxRejectedEvents, batch_.rejected.front().message);
    }
    batch_.rejected.push_back({index, line_, field, std::string(GetMessage(error))});
    return OkStatus();
  }

  bool IsFull() const { return batch_.row_count == options_.max_row_count; }

  // Returns whether any text remains.
  bool SkipWhitespace() {
    for (; !remaining_.empty() && IsJsonWhitespace(remaining_[0]); remaining_.remove_prefix(1)) {
      if (remaining_[0] == '\n') ++line_;
    }
    return !remaining_.empty();
  }

  bool ConsumeCharacter(char expected) {
    if (!SkipWhitespace() || remaining_[0] != expected) return false;
    remaining_.remove_prefix(1);
    return true;
  }

  Status MakeSyntaxError(std::string_view expected) const {
    return MakeError(StatusCode::kInvalidArgument, "line {}: invalid JSON: expected {}, got {}",
                     line_, expected,
                     remaining_.empty() ? "the end of the body" : TruncateText(remaining_));
  }

  const BatchOptions& options_;
  std::string_view remaining_;
  uint32_t line_ = 1;
  bool is_array_ = false;
  EventParser event_parser_;
  ParsedBatch batch_;
};

}  // namespace

uint32_t ParsedBatch::GetEventIndex(uint32_t row_index) const {
  // A rejected event precedes the row if at most row_index rows precede that event.
  const auto first_following = std::ranges::partition_point(rejected, [&](const auto& event) {
    return event.index - (&event - rejected.data()) <= row_index;
  });
  return row_index + uint32_t(first_following - rejected.begin());
}

StatusOr<ParsedBatch> ParseBatch(std::string_view text, const BatchOptions& options) {
  if (text.size() > kMaxBatchSize) {
    return MakeError(StatusCode::kOutOfRange, "the batch has {} bytes; the limit is {}",
                     text.size(), kMaxBatchSize);
  }
  return BatchParser(text, options).ParseEvents();
}

}  // namespace waybill
