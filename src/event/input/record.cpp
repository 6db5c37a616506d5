#include "event/input/record.h"

#include <algorithm>

#include "event/event_limits.h"

namespace waybill {

bool HasNulRange(std::string_view text, size_t min_size) {
  const size_t index = text.find('\0');
  return index != std::string_view::npos &&
         !std::ranges::search_n(text.substr(index), std::ptrdiff_t(min_size), '\0').empty();
}

Status Record::CheckNoNulRange(size_t min_size) const {
  const bool ends_input_with_nul = is_unterminated && text.ends_with('\0');
  if (!has_omitted_nul_range && !ends_input_with_nul && !HasNulRange(text, min_size)) {
    return OkStatus();
  }
  return absl::InvalidArgumentError(
      "a range of NUL bytes may have replaced any number of events, as in an unfinished copy or "
      "after a copytruncate rotation; send the complete file, or remove the damaged lines");
}

Status Record::MakeSizeError() const {
  if (size > kMaxBatchSize) {
    return MakeError(StatusCode::kOutOfRange,
                     "the event has no end within {} bytes; the limit is {}", kMaxBatchSize,
                     kMaxEventSize);
  }
  return AddLineCount(MakeError(StatusCode::kOutOfRange, "the event has {} bytes; the limit is {}",
                                size, kMaxEventSize));
}

Status Record::AddLineCount(const Status& error) const {
  if (line_count == 1) return error;
  return MakeError(error.code(), "{} (the event spans {} lines)", error, line_count);
}

}  // namespace waybill
