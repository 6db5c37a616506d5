#include "event/event_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>
#include <memory>

#include "event/event_limits.h"
#include "event/expiry.h"
#include "event/input/marked_csv.h"
#include "event/input/spreadsheet_damage.h"
#include "event/json_number.h"

namespace waybill {
namespace {

// Compares two overlapping words, which covers up to 16 bytes without a call to memcmp.
template <typename Word>
bool HaveEqualEnds(std::string_view left, std::string_view right) {
  const size_t offset = left.size() - sizeof(Word);
  return LoadValue<Word>(left.data()) == LoadValue<Word>(right.data()) &&
         LoadValue<Word>(left.data() + offset) == LoadValue<Word>(right.data() + offset);
}

static_assert(std::ranges::all_of(kFieldNames, [](std::string_view name) {
  return name.size() >= sizeof(uint32_t) && name.size() <= 2 * sizeof(uint64_t);
}));

bool IsFieldName(std::string_view key, std::string_view name) {
  if (key.size() != name.size()) return false;
  return key.size() >= sizeof(uint64_t) ? HaveEqualEnds<uint64_t>(key, name)
                                        : HaveEqualEnds<uint32_t>(key, name);
}

size_t FindFieldIndex(std::string_view key, size_t expected_index) {
  if (expected_index < kFieldNames.size() && IsFieldName(key, kFieldNames[expected_index])) {
    return expected_index;
  }
  size_t index = 0;
  while (index < kFieldNames.size() && !IsFieldName(key, kFieldNames[index])) ++index;
  return index;
}

Status ReadDouble(const JsonValue& value, double& number) {
  if (const auto parsed = ParseJsonDouble(value.token)) {
    number = *parsed;
    return OkStatus();
  }
  return MakeTypeError(
      ParseJsonNumber(value.token) ? "a number within the range of a double" : "a number", value);
}

// Gives the digits of an integer. An exponent usually means that the sender rounded it to a double.
Status ReadText(JsonReader& reader, JsonValue& value, std::string_view& text) {
  if (value.IsString()) return reader.ReadString(value, text);
  const auto number = ParseJsonNumber(value.token);
  if (!number || number->exponent ||
      number->fraction_digits.find_first_not_of('0') != std::string_view::npos) {
    return MakeTypeError("a string or an integer without an exponent", value);
  }
  text = value.token.substr(0, value.token.find('.'));
  if (text == "-0") text.remove_prefix(1);
  return OkStatus();
}

// A number that is written as a double, with more digits than one holds, has been rounded.
std::string_view GetIdSpelling(const JsonValue& value, std::string_view text) {
  return !value.IsString() && text.size() > std::numeric_limits<double>::digits10 ? value.token
                                                                                  : text;
}

// A string has no stated decimal mark, so a weight of "1.250" is as ambiguous as in CSV.
Status ReadQuotedDouble(JsonReader& reader, JsonValue& value, size_t field_index, double& number) {
  std::string_view text;
  RETURN_IF_ERROR(reader.ReadString(value, text));
  if (!ParseJsonDouble(text)) return MakeTypeError("a number", value);
  if (ParseCsvNumber(text, field_index, DecimalMark::kUnstated, number).ok()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is ambiguous: the point may be a decimal or a thousands separator; send the "
                   "number without quotes",
                   QuoteText(text));
}

}  // namespace

size_t FindEventField(std::string_view name) { return FindFieldIndex(name, 0); }

size_t FindEventFieldInAnySpelling(std::string_view name) {
  return FindEventField(NormalizeFieldName(name));
}

std::string NormalizeFieldName(std::string_view name) {
  std::string key(name);
  for (char& character : key) {
    character = character == ' ' || character == '-' ? '_' : absl::ascii_tolower(character);
  }
  return key;
}

Status ValidateShipmentId(std::string_view shipment_id) {
  if (!shipment_id.empty() && shipment_id.size() <= kMaxShipmentIdSize) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "a shipment id has 1 to {} bytes, but {} has {}",
                   kMaxShipmentIdSize, QuoteText(shipment_id), shipment_id.size());
}

Status ReadShipmentId(JsonReader& reader, JsonValue& value, std::string_view& shipment_id) {
  RETURN_IF_ERROR(ReadText(reader, value, shipment_id));
  return ValidateShipmentId(shipment_id);
}

Status EventParser::ParseEvent(std::string_view text, std::string& rows, size_t readable_size) {
  StartEvent();
  RETURN_IF_ERROR(
      reader_.ReadDocument(text, readable_size, [this](std::string_view key, JsonValue& value) {
        Status status = ReadField(key, value);
        if (!status.ok()) [[unlikely]]
          status = AttributeError(key, status);
        return status;
      }));
  return FinishRow(rows);
}

Status EventParser::ParseCells(const CsvHeader& header, std::span<const std::string_view> cells,
                               DecimalMark stated_mark, std::string& rows) {
  StartEvent();
  const DecimalMark mark = SelectDecimalMark(header, stated_mark);
  uint32_t literal_mask = 0;
  if (header.marker_index) {
    ASSIGN_OR_RETURN(literal_mask, ParseMarkerCell(cells[*header.marker_index]));
  }
  for (const CsvColumn& column : header.columns) {
    const std::string_view cell = cells[column.cell_index];
    if (column.name.empty()) {
      RETURN_IF_ERROR(CheckUnnamedCell(column, cell));
      continue;
    }
    Status status = header.marker_index ? ReadMarkedCell(column, cell, literal_mask, mark)
                                        : ReadPlainCell(column, cell, mark);
    if (column.field_index == kExtraFieldIndex) status.Update(CheckExtraCell(cell, mark));
    if (!status.ok()) return AttributeError(column.name, status);
  }
  return FinishRow(rows);
}

void EventParser::ReleaseLargeBuffers() {
  constexpr size_t kMaxRetainedSize = 16 * kKiB;
  if (std::max(reader_.GetCapacity(), extra_fields_.GetCapacity()) <= kMaxRetainedSize) return;
  // An assignment would keep the capacity of the strings.
  std::destroy_at(&extra_fields_);
  std::destroy_at(&reader_);
  std::construct_at(&reader_);
  std::construct_at(&extra_fields_, reader_);
}

void EventParser::StartEvent() {
  fields_.shipment_id = {};
  fields_.presence_mask = 0;
  has_time_ = false;
  seen_field_mask_ = 0;
  expected_field_index_ = 0;
  extra_fields_.Clear();
  invalid_field_.reset();
}

Status EventParser::ReadField(std::string_view key, JsonValue& value) {
  const size_t index = FindFieldIndex(key, expected_field_index_);
  if (index == kExtraFieldIndex) return extra_fields_.AddField(key, value);
  expected_field_index_ = index + 1;
  if (seen_field_mask_ & (1U << index)) return absl::InvalidArgumentError("duplicate key");
  seen_field_mask_ |= 1U << index;
  return value.IsNull() ? OkStatus() : ReadKnownField(index, value);
}

Status EventParser::ReadKnownField(size_t field_index, JsonValue& value) {
  if (field_index == kShipmentIdIndex) {
    RETURN_IF_ERROR(ReadShipmentId(reader_, value, fields_.shipment_id));
    return CheckId(field_index, GetIdSpelling(value, fields_.shipment_id));
  }
  if (field_index == kEventTimeIndex) return ReadEventTime(value);
  if (field_index < kFirstNumberIndex) {
    fields_.presence_mask |= GetStringFieldBit(field_index - kFirstStringIndex);
    std::string_view& text = fields_.strings[field_index - kFirstStringIndex];
    RETURN_IF_ERROR(value.IsString() ? reader_.ReadString(value, text)
                                     : ReadText(reader_, value, text));
    return CheckId(field_index, GetIdSpelling(value, text));
  }
  fields_.presence_mask |= GetNumberFieldBit(field_index - kFirstNumberIndex);
  double& number = fields_.numbers[field_index - kFirstNumberIndex];
  return value.IsString() ? ReadQuotedDouble(reader_, value, field_index, number)
                          : ReadDouble(value, number);
}

Status EventParser::ReadEventTime(JsonValue& value) {
  std::string_view text = value.token;
  if (value.IsString()) {
    RETURN_IF_ERROR(reader_.ReadString(value, text));
    RETURN_IF_ERROR(CheckTimeSpelling(text));
  } else if (!ParseJsonNumber(text)) {
    return MakeTypeError("an RFC 3339 string or epoch milliseconds", value);
  }
  return SetEventTime(text);
}

Status EventParser::CheckId(size_t field_index, std::string_view text) const {
  return should_check_ids_ && IsIdField(field_index) ? CheckIdSpelling(text) : OkStatus();
}

Status EventParser::ReadPlainCell(const CsvColumn& column, std::string_view cell,
                                  DecimalMark mark) {
  if (cell.empty()) return OkStatus();
  RETURN_IF_ERROR(CheckId(column.field_index, cell));
  return ReadLiteralCell(column, cell, mark);
}

Status EventParser::ReadMarkedCell(const CsvColumn& column, std::string_view cell,
                                   uint32_t literal_mask, DecimalMark mark) {
  if (column.name == kCsvMarkerName) return OkStatus();
  if (literal_mask & (1U << column.field_index)) return ReadLiteralCell(column, cell, mark);
  if (IsEscapedFormula(cell)) return ReadLiteralCell(column, cell.substr(1), mark);
  if (column.name != kCsvExtraFieldsName || cell.empty()) return ReadPlainCell(column, cell, mark);
  return reader_.ReadDocument(cell, 0, [this](std::string_view key, JsonValue& value) {
    if (FindEventField(key) == kExtraFieldIndex) return extra_fields_.AddField(key, value);
    return MakeError(StatusCode::kInvalidArgument, "the known field {} needs a column of its own",
                     QuoteText(key));
  });
}

Status EventParser::ReadLiteralCell(const CsvColumn& column, std::string_view cell,
                                    DecimalMark mark) {
  const size_t index = column.field_index;
  if (index == kEventTimeIndex) {
    RETURN_IF_ERROR(CheckTimeSpelling(cell));
    return SetEventTime(cell);
  }
  if (index == kShipmentIdIndex) {
    fields_.shipment_id = cell;
    return ValidateShipmentId(cell);
  }
  if (index == kExtraFieldIndex) {
    extra_fields_.AddStringField(column.name, cell);
    return OkStatus();
  }
  if (index < kFirstNumberIndex) {
    fields_.presence_mask |= GetStringFieldBit(index - kFirstStringIndex);
    fields_.strings[index - kFirstStringIndex] = cell;
    return OkStatus();
  }
  fields_.presence_mask |= GetNumberFieldBit(index - kFirstNumberIndex);
  return ParseCsvNumber(cell, index, mark, fields_.numbers[index - kFirstNumberIndex]);
}

Status EventParser::SetEventTime(std::string_view text) {
  ASSIGN_OR_RETURN(fields_.time_us, ParseInputTime(text, time_zone_, &local_times_));
  const auto has_time = [this](TimeRange range) { return range.Contains(fields_.time_us); };
  // Only a local time fails to parse without a zone.
  if (std::ranges::any_of(changed_times_, has_time) && !ParseInputTime(text).ok()) [[unlikely]] {
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} may have had another UTC offset in timezone {} before a tzdata update, so the "
        "event may be stored already with another time; append the offset that applies",
        QuoteText(text), time_zone_->name());
  }
  has_time_ = true;
  return OkStatus();
}

Status EventParser::FinishRow(std::string& rows) {
  if (fields_.shipment_id.empty() || !has_time_) {
    const size_t index = fields_.shipment_id.empty() ? kShipmentIdIndex : kEventTimeIndex;
    return AttributeError(kFieldNames[index],
                          absl::InvalidArgumentError("required, but missing, null or empty"));
  }
  if (fields_.time_us < cutoff_us_) [[unlikely]] {
    return AttributeError(kFieldNames[kEventTimeIndex],
                          CheckNotExpired(fields_.time_us, cutoff_us_));
  }
  ASSIGN_OR_RETURN(fields_.extra_fields, extra_fields_.FinishFields());
  if (!fields_.extra_fields.empty()) fields_.presence_mask |= kExtraFieldsBit;
  const size_t offset = rows.size();
  AppendRow(fields_, rows);
  const size_t row_size = rows.size() - offset;
  if (row_size <= kMaxEventSize) return OkStatus();
  rows.resize(offset);
  return MakeError(StatusCode::kOutOfRange,
                   "the event has {} bytes in its stored form; the limit is {}", row_size,
                   kMaxEventSize);
}

Status EventParser::AttributeError(std::string_view key, const Status& status) {
  invalid_field_ = TruncateText(key);
  return AddContext(status, "field " + QuoteText(key));
}

}  // namespace waybill
