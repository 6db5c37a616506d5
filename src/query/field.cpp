#include "query/field.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "event/event_parser.h"
#include "event/json_number.h"
#include "event/json_text.h"
#include "event/timestamp.h"
#include "query/json_cell.h"
#include "query/query_limits.h"

namespace waybill {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;

uint64_t EncodeNumber(double number) {
  const auto bits = std::bit_cast<uint64_t>(number + 0.0);  // The addition turns -0 into 0.
  return boost::endian::native_to_big(bits & kSignBit ? ~bits : bits | kSignBit);
}

double DecodeNumberCell(std::string_view cell) {
  const uint64_t bits = boost::endian::big_to_native(LoadValue<uint64_t>(cell.data()));
  return std::bit_cast<double>(bits & kSignBit ? bits ^ kSignBit : ~bits);
}

uint64_t EncodeTime(int64_t time_us) {
  return boost::endian::native_to_big(uint64_t(time_us) ^ kSignBit);
}

template <size_t kCount>
size_t FindName(const std::array<std::string_view, kCount>& names, std::string_view name) {
  return std::ranges::find(names, name) - names.begin();
}

}  // namespace

StatusOr<Field> Field::FromName(std::string_view name, proto::FieldMatching matching,
                                FieldScope scope) {
  if (name.empty() || name.size() > kMaxFieldNameSize) {
    return MakeError(StatusCode::kInvalidArgument, "a field name has 1 to {} bytes, but {} has {}",
                     kMaxFieldNameSize, QuoteText(name), name.size());
  }
  Field field{.is_flexible = matching != proto::FIELD_MATCHING_LITERAL,
              .has_value_order = matching == proto::FIELD_MATCHING_VALUE_ORDER};
  AppendJsonString(name, field.quoted_name);
  if (scope == FieldScope::kElement) return field;
  if (name == "shipment_id") {
    field.kind = FieldKind::kShipmentId;
  } else if (name == "event_time") {
    field.kind = FieldKind::kTime;
  } else if (FindName(kStringFieldNames, name) < kStringFieldNames.size()) {
    field.kind = FieldKind::kString;
    field.index = FindName(kStringFieldNames, name);
  } else if (FindName(kNumberFieldNames, name) < kNumberFieldNames.size()) {
    field.kind = FieldKind::kNumber;
    field.index = FindName(kNumberFieldNames, name);
  } else if (field.is_flexible) {
    const size_t known_index = FindEventFieldInAnySpelling(name);
    if (known_index != kExtraFieldIndex) field.known_name = kFieldNames[known_index];
  }
  return field;
}

std::string EncodeNumberCell(double number) {
  return std::string(GetValueBytes(EncodeNumber(number)));
}

std::string EncodeTimeCell(int64_t time_us) {
  return std::string(GetValueBytes(EncodeTime(time_us)));
}

int64_t DecodeTimeCell(std::string_view cell) {
  return int64_t(boost::endian::big_to_native(LoadValue<uint64_t>(cell.data())) ^ kSignBit);
}

Status CheckCell(FieldKind kind, std::string_view cell) {
  const bool is_word = kind == FieldKind::kTime || kind == FieldKind::kNumber;
  if (is_word ? cell.size() == sizeof(uint64_t) : kind != FieldKind::kExtra || !cell.empty()) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument, "a cell of kind {} cannot have {} bytes",
                   int(kind), cell.size());
}

std::strong_ordering CompareCells(FieldKind kind, std::string_view left, std::string_view right) {
  return kind == FieldKind::kExtra ? CompareJsonCells(left, right) : left <=> right;
}

void AppendCellJson(FieldKind kind, std::string_view cell, std::string& output) {
  if (kind == FieldKind::kExtra) {
    output += cell;
  } else if (kind == FieldKind::kTime) {
    AppendJsonString(FormatTimestamp(DecodeTimeCell(cell)), output);
  } else if (kind == FieldKind::kNumber) {
    char buffer[kMaxDoubleTextSize];
    output.append(buffer, StoreJsonDouble(buffer, DecodeNumberCell(cell)));
  } else {
    AppendJsonString(cell, output);
  }
}

FieldReader::FieldReader(Field field) : field_(std::move(field)) {
  if (!field_.known_name) return;
  known_reader_ = std::make_unique<FieldReader>(
      *Field::FromName(*field_.known_name, proto::FIELD_MATCHING_LITERAL));
}

void FieldReader::LoadColumns(ColumnBatch& batch, const RowSelection& rows) {
  built_cells_.clear();
  extra_column_ = batch.ReadExtraFields();
  if (known_reader_) known_column_ = known_reader_->ReadCells(batch, rows);
}

const PathValues& FieldReader::FindValues(size_t row_index) {
  const std::string_view members = extra_column_.GetValue(row_index);
  if (!FindPathValues(members, field_.quoted_name, LetterCase::kExact, values_) &&
      !FindKnownValue(row_index)) {
    FindPathValues(members, field_.quoted_name, LetterCase::kAny, values_);
  }
  return values_;
}

bool FieldReader::FindKnownValue(size_t row_index) {
  if (!known_reader_ || IsAbsent(known_column_.GetValue(row_index))) return false;
  std::string& cell = built_cells_.emplace_back();
  AppendCellJson(known_reader_->GetKind(), known_column_.GetValue(row_index), cell);
  if (const std::optional<JsonNumber> number = ParseJsonNumber(cell)) {
    const Decimal decimal = NormalizeNumber(*number);
    cell.clear();
    AppendDecimal(decimal, cell);
  }
  values_.cells.emplace_back(cell);
  return true;
}

template <typename CellGetter>
StringColumn FieldReader::MakeColumn(const RowSelection& rows, CellGetter get_cell) {
  codes_.resize(rows.back() + 1);
  words_.resize(rows.back() + 1);
  cells_.resize(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    codes_[rows[index]] = uint16_t(index);
    cells_[index] = get_cell(rows[index]);
  }
  return {cells_, codes_};
}

StringColumn FieldReader::ReadCells(ColumnBatch& batch, const RowSelection& rows) {
  switch (field_.kind) {
    case FieldKind::kShipmentId:
      return batch.ReadShipmentIds();
    case FieldKind::kString: {
      const StringColumn column = batch.ReadStrings(field_.index);
      return field_.is_flexible ? fallback_.FillStrings(batch, rows, column) : column;
    }
    case FieldKind::kTime:
      return MakeColumn(rows, [this, times = batch.ReadTimes()](size_t row_index) {
        return GetValueBytes(words_[row_index] = EncodeTime(times[row_index]));
      });
    case FieldKind::kNumber:
      return MakeColumn(rows, [this, numbers = ReadNumbers(batch, rows)](size_t row_index) {
        if (std::isnan(numbers[row_index])) return std::string_view();
        return GetValueBytes(words_[row_index] = EncodeNumber(numbers[row_index]));
      });
    case FieldKind::kExtra:
      break;
  }
  if (field_.is_flexible) {
    LoadColumns(batch, rows);
    return MakeColumn(rows, [this](size_t row_index) -> std::string_view {
      const PathValues& values = FindValues(row_index);
      if (values.cells.empty()) return {};
      return values.is_list ? built_cells_.emplace_back(values.FormatArray()) : values.cells[0];
    });
  }
  return MakeColumn(rows, [this, members = batch.ReadExtraFields()](size_t row_index) {
    return FindJsonMember(members.GetValue(row_index), field_.quoted_name);
  });
}

std::span<const double> FieldReader::ReadNumbers(ColumnBatch& batch, const RowSelection& rows) {
  if (field_.kind == FieldKind::kNumber) {
    const std::span<const double> numbers = batch.ReadNumbers(field_.index);
    return field_.is_flexible ? fallback_.FillNumbers(batch, rows, numbers) : numbers;
  }
  const StringColumn column = ReadCells(batch, rows);
  numbers_.resize(rows.back() + 1);
  for (const size_t row_index : rows) {
    numbers_[row_index] = ConvertJsonCellToDouble(column.GetValue(row_index));
  }
  return numbers_;
}

}  // namespace waybill
