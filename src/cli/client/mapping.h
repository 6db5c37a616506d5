// The file of --mapping, which says how a carrier's payload gives events. See docs/mappings.md.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/time_format.h"
#include "event/input/record_layout.h"

namespace waybill {

struct MappingPath {
  std::string text;  // Without "$.".
  bool is_from_root = false;
};

struct FieldMapping {
  bool IsJoin() const { return paths.size() > 1 && !takes_first_value; }
  // Returns what the text at path, which is one of paths, contributes to the value.
  StatusOr<std::string_view> TranslateText(const MappingPath& path, std::string_view text) const;
  void AppendPart(std::string_view part, std::string& value) const {
    if (!value.empty() && !part.empty()) value += separator;
    value += part;
  }

  std::string name;
  std::optional<std::string> constant_json;
  // Otherwise, the value of one path, or the texts of several, joined by separator.
  std::vector<MappingPath> paths;
  bool takes_first_value = false;  // Instead, that of the first path that has one.
  std::string separator = " ";
  std::map<std::string, std::string>
      translations;  // If there are any, for the last path of a join.
};

struct Mapping {
  SharedRecordLayout MakeRecordLayout() const;

  std::string events_path;  // Empty if the payload is the event.
  std::vector<TimeFormat> time_formats;
  bool keeps_other_fields = false;
  std::vector<FieldMapping> fields;
};

// name appears in errors.
StatusOr<Mapping> ParseMapping(std::string_view text, const std::string& name);

}  // namespace waybill
