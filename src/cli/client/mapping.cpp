#include "cli/client/mapping.h"

#include <absl/strings/ascii.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "event/event_parser.h"
#include "event/json_text.h"

namespace waybill {
namespace {

Status MakeNodeError(const toml::node& node, std::string_view message) {
  return MakeError(StatusCode::kInvalidArgument, "line {}: {}", node.source().begin.line, message);
}

Status CheckKeys(const toml::table& table, std::initializer_list<std::string_view> keys) {
  for (const auto& [key, node] : table) {
    if (std::ranges::count(keys, key.str()) > 0) continue;
    return MakeNodeError(node, fmt::format("unknown key {}; expected one of {}",
                                           QuoteText(key.str()), fmt::join(keys, ", ")));
  }
  return OkStatus();
}

// Accepts one string too.
StatusOr<std::vector<std::string>> ReadStrings(const toml::node& node) {
  if (node.is_string()) return std::vector{node.as_string()->get()};
  if (!node.is_array() || !node.as_array()->is_homogeneous<std::string>()) {
    return MakeNodeError(node, "expected a string, or an array of strings");
  }
  std::vector<std::string> texts;
  for (const toml::node& element : *node.as_array()) texts.push_back(element.as_string()->get());
  return texts;
}

StatusOr<MappingPath> ParsePath(const toml::node& node, std::string text) {
  // The steps of JSONPath and jq. Other periods and brackets may belong to a key or a column.
  static const std::regex kUnsupportedPattern(R"(^(\$\.)?$|^\.|^\$.*\.\.|\[\*\]|\[-\d+\])");
  if (std::regex_search(text, kUnsupportedPattern)) {
    return MakeNodeError(node, fmt::format("the path {} must consist of the steps .KEY and [INDEX]",
                                           QuoteText(text)));
  }
  const bool is_from_root = text.starts_with("$.");
  if (is_from_root) text.erase(0, 2);
  return MappingPath{std::move(text), is_from_root};
}

StatusOr<std::string> FormatConstant(const toml::node& node) {
  std::string json;
  if (node.is_string()) AppendJsonString(node.as_string()->get(), json);
  if (node.is_integer()) json = fmt::to_string(node.as_integer()->get());
  if (node.is_boolean()) json = fmt::to_string(node.as_boolean()->get());
  if (node.is_floating_point() && std::isfinite(node.as_floating_point()->get())) {
    json = fmt::to_string(node.as_floating_point()->get());
  }
  if (json.empty()) return MakeNodeError(node, "a constant is a string, a number or a boolean");
  return json;
}

Status ReadPaths(const toml::node& node, FieldMapping& field) {
  ASSIGN_OR_RETURN(const std::vector<std::string> texts, ReadStrings(node));
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(field.paths.emplace_back(), ParsePath(node, text));
  }
  return OkStatus();
}

Status ReadField(const toml::node& node, FieldMapping& field) {
  if (node.is_string() || node.is_array()) return ReadPaths(node, field);
  const toml::table* const table = node.as_table();
  if (table != nullptr)
    RETURN_IF_ERROR(CheckKeys(*table, {"path", "first", "constant", "separator", "values"}));
  if (table == nullptr ||
      (table->contains("constant") ? table->size() > 1
                                   : table->contains("path") == table->contains("first"))) {
    return MakeNodeError(
        node, R"(expected "PATH", {path = "PATH"}, {first = ["PATH", ...]} or {constant = VALUE})");
  }
  if (const toml::node* const constant = table->get("constant")) {
    ASSIGN_OR_RETURN(field.constant_json, FormatConstant(*constant));
    return OkStatus();
  }
  if (const toml::node* const separator = table->get("separator")) {
    if (!separator->is_string()) return MakeNodeError(*separator, "separator must be a string");
    field.separator = separator->as_string()->get();
  }
  if (const toml::node* const values = table->get("values")) {
    if (!values->is_table() || !values->as_table()->is_homogeneous<std::string>()) {
      return MakeNodeError(*values, "values must be a table of strings");
    }
    for (const auto& [key, value] : *values->as_table()) {
      field.translations.emplace(key.str(), value.as_string()->get());
    }
  }
  field.takes_first_value = table->contains("first");
  return ReadPaths(*table->get(field.takes_first_value ? "first" : "path"), field);
}

Status ReadFields(const toml::table& document, Mapping& mapping) {
  const toml::table* const fields = document.get_as<toml::table>("fields");
  for (const size_t index : {kShipmentIdIndex, kEventTimeIndex}) {
    if (fields != nullptr && fields->contains(kFieldNames[index])) continue;
    return MakeError(StatusCode::kInvalidArgument, "the table [fields] needs the key {}",
                     kFieldNames[index]);
  }
  for (const auto& [key, node] : *fields) {
    FieldMapping& field = mapping.fields.emplace_back(FieldMapping{.name = std::string(key.str())});
    RETURN_IF_ERROR(AddContext(ReadField(node, field), "field " + QuoteText(field.name)));
  }
  return OkStatus();
}

StatusOr<Mapping> ReadMapping(const toml::table& document) {
  RETURN_IF_ERROR(
      CheckKeys(document, {"events_path", "time_format", "keep_other_fields", "fields"}));
  Mapping mapping;
  if (const toml::node* const node = document.get("events_path")) {
    if (!node->is_string()) return MakeNodeError(*node, "events_path must be a string");
    ASSIGN_OR_RETURN(const MappingPath path, ParsePath(*node, node->as_string()->get()));
    mapping.events_path = path.text;
  }
  if (const toml::node* const node = document.get("time_format")) {
    ASSIGN_OR_RETURN(const std::vector<std::string> patterns, ReadStrings(*node));
    for (const std::string& pattern : patterns) {
      StatusOr<TimeFormat> format = TimeFormat::Create(pattern);
      if (!format.ok()) return MakeNodeError(*node, GetMessage(format.status()));
      mapping.time_formats.push_back(*std::move(format));
    }
  }
  if (const toml::node* const node = document.get("keep_other_fields")) {
    if (!node->is_boolean()) return MakeNodeError(*node, "keep_other_fields must be a boolean");
    mapping.keeps_other_fields = node->as_boolean()->get();
  }
  RETURN_IF_ERROR(ReadFields(document, mapping));
  return mapping;
}

// Returns the quoted keys with which a path of field can end: a key may contain periods. Returns
// none if an encoder may spell one with escapes.
std::vector<std::string> ListLastKeys(const FieldMapping& field) {
  static const std::regex kLastIndexPattern(R"((\[\d*\])+$)");
  std::vector<std::string> keys;
  for (const MappingPath& path : field.paths) {
    const std::string text = std::regex_replace(path.text, kLastIndexPattern, "");
    const auto is_never_escaped = [](unsigned char byte) {
      return absl::ascii_isalnum(byte) ||
             std::string_view("_-.:@$# []").find(char(byte)) != std::string_view::npos;
    };
    if (!std::ranges::all_of(text, is_never_escaped)) return {};
    for (size_t offset = 0; offset < text.size(); ++offset) {
      if (offset == 0 || text[offset - 1] == '.') keys.push_back('"' + text.substr(offset) + '"');
    }
  }
  return keys;
}

// cells has the text at each of field.paths.
bool IsMappedTime(const FieldMapping& field, const std::vector<TimeFormat>& formats,
                  std::span<const std::string_view> cells) {
  std::string text;
  for (size_t index = 0; index < cells.size() && (text.empty() || field.IsJoin()); ++index) {
    if (cells[index].empty()) continue;
    // The other parts can show a time without one that has no translation.
    field.AppendPart(field.TranslateText(field.paths[index], cells[index]).value_or(""), text);
  }
  if (formats.empty()) return IsTimeCell(text);
  return std::ranges::any_of(formats, [&](const TimeFormat& format) {
    return IsTimeCell(format.ConvertTime(text).value_or(""));
  });
}

}  // namespace

StatusOr<std::string_view> FieldMapping::TranslateText(const MappingPath& path,
                                                       std::string_view text) const {
  if (translations.empty() || (!takes_first_value && &path != &paths.back())) return text;
  const auto entry = translations.find(std::string(text));
  if (entry != translations.end()) return entry->second;
  return MakeError(StatusCode::kInvalidArgument, "{} is {}, which the mapping's values lack",
                   QuoteText(path.text), QuoteText(text));
}

SharedRecordLayout Mapping::MakeRecordLayout() const {
  const FieldMapping& id_field =
      *std::ranges::find(fields, kFieldNames[kShipmentIdIndex], &FieldMapping::name);
  const FieldMapping& time_field =
      *std::ranges::find(fields, kFieldNames[kEventTimeIndex], &FieldMapping::name);
  RecordLayout layout{.is_time = std::bind_front(IsMappedTime, time_field, time_formats),
                      .json_id_keys = ListLastKeys(id_field)};
  for (const FieldMapping* const field : {&id_field, &time_field}) {
    if (!field->paths.empty()) layout.required_columns.push_back(field->paths.front().text);
  }
  for (const MappingPath& path : time_field.paths) layout.time_columns.push_back(path.text);
  return std::make_shared<const RecordLayout>(std::move(layout));
}

StatusOr<Mapping> ParseMapping(std::string_view text, const std::string& name) {
  try {
    StatusOr<Mapping> mapping = ReadMapping(toml::parse(text));
    if (!mapping.ok()) return AddContext(mapping.status(), name);
    return mapping;
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "{}: line {}: {}", name,
                     error.source().begin.line, error.description());
  }
}

}  // namespace waybill
