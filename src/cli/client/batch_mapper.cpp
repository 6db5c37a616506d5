#include "cli/client/batch_mapper.h"

#include <algorithm>

#include "cli/client/batch_stream.h"
#include "event/event_limits.h"
#include "event/event_parser.h"
#include "event/input/marked_csv.h"
#include "event/input/record_reader.h"
#include "event/input/spreadsheet_damage.h"
#include "event/utf8.h"

namespace waybill {
namespace {

using Kind = PayloadNode::Kind;

void AppendKey(std::string_view key, std::string& json) {
  if (json.size() > 1) json += ',';
  AppendJsonString(key, json);
  json += ':';
}

// Whether an event gets the column's text. An id has its own check.
bool IsStoredAsText(const Mapping& mapping, const CsvColumn& column) {
  return mapping.keeps_other_fields ||
         std::ranges::any_of(mapping.fields, [&](const FieldMapping& field) {
           return !IsIdField(FindEventField(field.name)) &&
                  std::ranges::count(field.paths, column.name, &MappingPath::text) > 0;
         });
}

// An empty cell is null.
StatusOr<PayloadNode> ConvertRow(const Mapping& mapping, const RecordReader& reader,
                                 const Record& record) {
  ASSIGN_OR_RETURN(const std::span<const std::string_view> cells, reader.GetCsvCells());
  RETURN_IF_ERROR(ValidateUtf8(record.text));
  if (const CsvColumn* const column =
          FindColumnWithByteOrderMark(record.text, reader.GetCsvHeader());
      column != nullptr && IsStoredAsText(mapping, *column)) {
    return MakeByteOrderMarkError(*column);
  }
  if (const std::optional<size_t> index = reader.GetCsvHeader().marker_index) {
    RETURN_IF_ERROR(ParseMarkerCell(cells[*index]).status());
  }
  PayloadNode row{.kind = Kind::kObject};
  size_t last_named_index = 0;
  for (const CsvColumn& column : reader.GetCsvHeader().columns) {
    const std::string_view cell = cells[column.cell_index];
    if (column.name.empty()) continue;
    row.children.push_back({cell.empty() ? Kind::kNull : Kind::kString, column.name, cell});
    last_named_index = std::max(last_named_index, column.cell_index);
  }
  // A mapping may ignore a column, but an unquoted delimiter shifts the last value past the names.
  for (const CsvColumn& column : reader.GetCsvHeader().columns) {
    if (column.cell_index <= last_named_index) continue;
    RETURN_IF_ERROR(CheckUnnamedCell(column, cells[column.cell_index]));
  }
  return row;
}

StatusOr<std::string_view> TranslateValue(const FieldMapping& field, const MappingPath& path,
                                          const PayloadNode& value) {
  if (value.kind == Kind::kObject || value.kind == Kind::kArray) {
    return MakeError(StatusCode::kInvalidArgument, "{} is an object or an array; expected text",
                     QuoteText(path.text));
  }
  return field.TranslateText(path, value.text);
}

}  // namespace

BatchMapper::BatchMapper(Mapping mapping, const InputDialect& dialect, size_t max_event_count)
    : mapping_(std::move(mapping)), dialect_(dialect), max_event_count_(max_event_count) {
  for (const FieldMapping& field : mapping_.fields) {
    // A later alternative is looked up only if the first is absent.
    for (const MappingPath& path : field.paths) {
      if (!field.takes_first_value) unmatched_paths_.insert(&path);
    }
  }
}

std::deque<InputBatch> BatchMapper::MapBatch(InputBatch payloads, bool should_keep_order) {
  payloads_ = std::make_shared<const InputBatch>(std::move(payloads));
  should_keep_order_ = should_keep_order;
  if (payloads_->format == BatchFormat::kCsv) {
    MapCsvRows();
  } else {
    for (size_t index = 0; index < payloads_->record_offsets.size(); ++index) {
      origin_ = payloads_->positions.GetOrigin(index);
      origin_.payload_index = index;
      const StatusOr<PayloadNode> root =
          ParsePayload(json_reader_, payloads_->GetRecordText(index));
      if (const Status status = root.ok() ? MapPayload(*root) : root.status(); !status.ok()) {
        AddEvent(status);
      }
    }
  }
  FinishBatch();
  payloads_.reset();
  return std::exchange(batches_, {});
}

void BatchMapper::MapCsvRows() {
  RecordReader reader(BatchFormat::kCsv, ContentEncoding::kIdentity, /*max_window_size=*/0,
                      dialect_.escapes);
  dialect_.ConfigureReader(reader);
  std::string_view text = payloads_->body;
  Status status;
  for (size_t index = 0; index < payloads_->record_offsets.size(); ++index) {
    origin_ = payloads_->positions.GetOrigin(index);
    origin_.payload_index = index;
    Record record;
    StatusOr<bool> has_record = false;
    while (status.ok() && (has_record = reader.ReadRecord(record)).ok() && !*has_record &&
           !reader.IsAtEnd()) {
      reader.DecodeInput(text, /*is_last=*/true);
    }
    status.Update(has_record.status());
    if (!has_record.value_or(false)) status.Update(absl::InternalError("the batch lacks this row"));
    const StatusOr<PayloadNode> row = status.ok() ? ConvertRow(mapping_, reader, record) : status;
    if (const Status error = row.ok() ? MapPayload(*row) : row.status(); !error.ok()) {
      AddEvent(error);
    }
  }
}

Status BatchMapper::MapPayload(const PayloadNode& root) {
  root_ = &root;
  mapped_size_ = 0;
  elements_.clear();
  Status status = MapEvents(root, mapping_.events_path);
  origin_.event_number = 0;
  return AddContext(status, "events_path " + QuoteText(mapping_.events_path));
}

// An array at any step contributes each of its elements, unless the path selects one.
Status BatchMapper::MapEvents(const PayloadNode& node, std::string_view path) {
  if (node.kind == Kind::kArray && (!path.starts_with('[') || path.starts_with("[]"))) {
    if (path.starts_with("[]")) path.remove_prefix(path.starts_with("[].") ? 3 : 2);
    Status status;
    for (const PayloadNode& element : node.children) {
      elements_.push_back({&node, &element});
      status.Update(MapEvents(element, path));
      elements_.pop_back();
    }
    return status;
  }
  if (!path.empty()) {
    const std::string_view step = path;
    ASSIGN_OR_RETURN(const PayloadNode* const child, FindChild(node, path));
    if (child != nullptr) return MapEvents(*child, path);
    return MakeError(StatusCode::kInvalidArgument, "the payload lacks {}", QuoteText(step));
  }
  if (node.kind != Kind::kObject) {
    return absl::InvalidArgumentError("expected an object, or an array of objects");
  }
  // Each event may repeat any part of its payload.
  if (mapped_size_ > kMaxBatchSize) {
    return MakeError(StatusCode::kOutOfRange, "the payload's events exceed {} bytes",
                     kMaxBatchSize);
  }
  if (!elements_.empty()) ++origin_.event_number;
  AddEvent(FormatEvent(node));
  return OkStatus();
}

StatusOr<std::string> BatchMapper::FormatEvent(const PayloadNode& event) {
  has_event_ = true;
  std::string json = "{";
  for (const FieldMapping& field : mapping_.fields) {
    const size_t old_size = json.size();
    AppendKey(field.name, json);
    const size_t value_offset = json.size();
    RETURN_IF_ERROR(AddContext(AppendValue(field, event, json), "field " + QuoteText(field.name)));
    if (json.size() == value_offset) json.resize(old_size);
  }
  for (const PayloadNode& member : event.children) {
    if (!mapping_.keeps_other_fields) break;
    if (member.kind == Kind::kNull ||
        std::ranges::count(mapping_.fields, member.key, &FieldMapping::name) > 0) {
      continue;
    }
    AppendKey(member.key, json);
    if (payloads_->format != BatchFormat::kCsv) {
      member.AppendJson(json);
      continue;
    }
    RETURN_IF_ERROR(AddContext(AppendText({.name = std::string(member.key)}, member.text, json),
                               "field " + QuoteText(member.key)));
  }
  mapped_size_ += json.size();
  return json + '}';
}

Status BatchMapper::AppendValue(const FieldMapping& field, const PayloadNode& event,
                                std::string& json) {
  if (field.constant_json) {
    json += *field.constant_json;
    return OkStatus();
  }
  const bool is_join = field.IsJoin();
  const bool needs_text =
      is_join || !field.translations.empty() || payloads_->format == BatchFormat::kCsv ||
      (field.name == kFieldNames[kEventTimeIndex] && !mapping_.time_formats.empty());
  std::string text;
  const MappingPath* absent_path = nullptr;
  for (const MappingPath& path : field.paths) {
    ASSIGN_OR_RETURN(const PayloadNode* const value, FindValue(path, event));
    if (value == nullptr || value->kind == Kind::kNull ||
        (value->kind == Kind::kString && value->text.empty())) {
      if (absent_path == nullptr) absent_path = &path;
      continue;
    }
    if (!needs_text) {
      value->AppendJson(json);
      return OkStatus();
    }
    ASSIGN_OR_RETURN(const std::string_view part, TranslateValue(field, path, *value));
    // A node checks only the joined id, in which a damaged part looks like text. An event_id
    // groups nothing, and its parts may be any values of the event.
    if (is_join && dialect_.should_check_ids && IsIdField(FindEventField(field.name)) &&
        field.name != "event_id") {
      RETURN_IF_ERROR(CheckIdSpelling(part));
    }
    field.AppendPart(part, text);
    if (!is_join) break;
  }
  // The other parts alone could be the id of another shipment, or of a customer with a limited key.
  const bool needs_all_parts =
      field.name == kFieldNames[kShipmentIdIndex] || (field.name == "customer_id" && !text.empty());
  if (is_join && needs_all_parts && absent_path != nullptr) {
    return MakeError(StatusCode::kInvalidArgument, "{} is missing, null or empty",
                     QuoteText(absent_path->text));
  }
  return text.empty() ? OkStatus() : AppendText(field, text, json);
}

Status BatchMapper::AppendText(const FieldMapping& field, std::string_view text,
                               std::string& json) const {
  const size_t index = FindEventField(field.name);
  if (index == kEventTimeIndex && !mapping_.time_formats.empty()) {
    std::vector<std::string> patterns;
    for (const TimeFormat& format : mapping_.time_formats) {
      if (const std::optional<std::string> time = format.ConvertTime(text)) {
        AppendJsonString(*time, json);
        return OkStatus();
      }
      patterns.push_back(QuoteText(format.GetPattern()));
    }
    return MakeError(StatusCode::kInvalidArgument, "{} does not match time_format {}",
                     QuoteText(text), fmt::join(patterns, " or "));
  }
  if (payloads_->format == BatchFormat::kCsv && index == kExtraFieldIndex) {
    RETURN_IF_ERROR(CheckExtraCell(text, dialect_.decimal_mark));
  } else if (payloads_->format == BatchFormat::kCsv && index >= kFirstNumberIndex) {
    double number = 0;
    RETURN_IF_ERROR(ParseCsvNumber(text, index, dialect_.decimal_mark, number));
    json += fmt::to_string(number);
    return OkStatus();
  }
  AppendJsonString(text, json);
  return OkStatus();
}

StatusOr<const PayloadNode*> BatchMapper::FindValue(const MappingPath& path,
                                                    const PayloadNode& event) {
  const PayloadNode* node = path.is_from_root ? root_ : &event;
  for (std::string_view steps = path.text; node != nullptr && !steps.empty();) {
    const auto element = std::ranges::find(elements_, node, &Element::array);
    if (element != elements_.end() && (!steps.starts_with('[') || steps.starts_with("[]."))) {
      if (steps.starts_with("[].")) steps.remove_prefix(3);
      node = element->node;
      continue;
    }
    ASSIGN_OR_RETURN(node, FindChild(*node, steps));
  }
  if (node != nullptr) {
    unmatched_paths_.erase(&path);
  } else if (payloads_->format == BatchFormat::kCsv) {
    return MakeError(StatusCode::kInvalidArgument, "the CSV header has no column {}",
                     QuoteText(path.text));
  }
  return node;
}

void BatchMapper::AddEvent(const StatusOr<std::string>& json) {
  if (json.ok()) {
    batch_.AppendLine(*json, origin_);
    if (batch_.record_offsets.size() >= max_event_count_ ||
        batch_.body.size() >= kTargetBatchBytes) {
      FinishBatch();
    }
    return;
  }
  if (should_keep_order_) FinishBatch();
  InputBatch& invalid_event = batches_.emplace_back(InputBatch{
      .event_error = json.status(), .input_name = payloads_->input_name, .payloads = payloads_});
  invalid_event.AppendLine("", origin_);
}

void BatchMapper::FinishBatch() {
  if (batch_.body.empty()) return;
  batch_.input_name = payloads_->input_name;
  batch_.payloads = payloads_;
  batches_.push_back(std::exchange(batch_, {}));
}

std::vector<std::string> BatchMapper::ListUnmatchedPaths() const {
  std::vector<std::string> texts;
  for (const MappingPath* const path : unmatched_paths_) {
    if (has_event_) texts.push_back(path->text);
  }
  std::ranges::sort(texts);
  return texts;
}

}  // namespace waybill
