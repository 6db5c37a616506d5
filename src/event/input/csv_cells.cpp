#include "event/input/csv_cells.h"

#include <functional>

#include "event/byte_search.h"
#include "event/input/csv_escapes.h"
#include "event/json_text.h"

namespace waybill {
namespace {

size_t SkipPadding(std::string_view text, size_t offset, char delimiter) {
  while (offset < text.size() && IsCsvPadding(text[offset], delimiter)) ++offset;
  return offset;
}

}  // namespace

Status CsvCells::SplitCells(std::string_view text, char delimiter) {
  cells_.clear();
  cell_count_ = 0;
  unescaped_cells_.clear();
  for (size_t offset = 0; offset <= text.size(); ++offset) {
    offset = SkipPadding(text, offset, delimiter);
    std::string_view cell;
    if (offset < text.size() && text[offset] == '"') {
      RETURN_IF_ERROR(ReadQuotedCell(text, delimiter, offset, cell));
    } else {
      const size_t start = std::exchange(offset, FindAnyByte(text, offset, delimiter));
      cell = {text.data() + start, offset - start};
      while (!cell.empty() && IsCsvPadding(cell.back(), delimiter)) cell.remove_suffix(1);
    }
    if (++cell_count_ <= kMaxCsvColumnCount) cells_.emplace_back(cell.data(), cell.size());
  }
  return OkStatus();
}

Status CsvCells::SplitEscapedCells(std::string_view text, char delimiter) {
  cells_.clear();
  cell_count_ = 0;
  unescaped_cells_.clear();
  unescaped_cells_.reserve(text.size());
  for (size_t offset = 0; offset <= text.size(); ++offset) {
    const size_t start = offset = SkipPadding(text, offset, delimiter);
    size_t end = start;  // Without the trailing padding.
    while (offset < text.size() && text[offset] != delimiter) {
      const char character = text[offset];
      offset = std::min(offset + (character == '\\' ? 2 : 1), text.size());
      if (!IsCsvPadding(character, delimiter)) end = offset;
    }
    const size_t value_offset = unescaped_cells_.size();
    const Status status =
        AppendUnescapedCell(text.substr(start, end - start), delimiter, unescaped_cells_);
    if (!status.ok()) return AddContext(status, fmt::format("column {}", cell_count_ + 1));
    if (++cell_count_ <= kMaxCsvColumnCount) {
      cells_.push_back(std::string_view(unescaped_cells_).substr(value_offset));
    }
  }
  return OkStatus();
}

Status CsvCells::CheckUnquotedCells(std::string_view text, char delimiter) const {
  if (text.find('\\') == std::string_view::npos) return OkStatus();
  for (size_t index = 0; index < cells_.size(); ++index) {
    const char* const start = cells_[index].data();
    // A quoted cell is in unescaped_cells_, or follows its quote in text.
    const bool is_in_text = !std::less()(start, text.begin()) && std::less()(start, text.end());
    if (!is_in_text || (start != text.begin() && start[-1] == '"')) continue;
    const Status status = CheckNoEscapes(cells_[index], delimiter);
    if (!status.ok()) return AddContext(status, fmt::format("column {}", index + 1));
  }
  return OkStatus();
}

Status CsvCells::ReadQuotedCell(std::string_view text, char delimiter, size_t& offset,
                                std::string_view& cell) {
  const size_t cell_start = offset;
  const size_t unescaped_start = unescaped_cells_.size();
  size_t start = offset + 1;
  size_t end = FindAnyByte(text, start, '"');
  while (end + 1 < text.size() && text[end + 1] == '"') {
    unescaped_cells_.reserve(text.size());
    unescaped_cells_ += text.substr(start, end + 1 - start);
    start = end + 2;
    end = FindAnyByte(text, start, '"');
  }
  cell = text.substr(start, end - start);
  if (unescaped_cells_.size() > unescaped_start) {
    cell = std::string_view(unescaped_cells_.append(cell)).substr(unescaped_start);
  }
  offset = SkipPadding(text, end + 1, delimiter);
  if (offset == text.size() || (offset < text.size() && text[offset] == delimiter)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "column {}: expected a delimiter after the closing quote of {}; a quote within "
                   "a quoted cell must be doubled",
                   cell_count_ + 1, TruncateText(text.substr(cell_start)));
}

}  // namespace waybill
