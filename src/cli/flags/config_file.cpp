#include "cli/flags/config_file.h"

#include <toml++/toml.h>

#include <algorithm>

#include "process/system.h"

namespace waybill {
namespace {

// Returns false if node is not a string, a number or a boolean.
bool AppendScalar(const toml::node& node, std::vector<std::string>& values) {
  if (const auto* text = node.as_string()) {
    values.push_back(text->get());
  } else if (const auto* integer = node.as_integer()) {
    values.push_back(fmt::to_string(integer->get()));
  } else if (const auto* number = node.as_floating_point()) {
    values.push_back(fmt::to_string(number->get()));
  } else if (const auto* flag = node.as_boolean()) {
    values.push_back(fmt::to_string(flag->get()));
  } else {
    return false;
  }
  return true;
}

bool AppendValues(const toml::node& node, std::vector<std::string>& values) {
  const toml::array* const array = node.as_array();
  if (array == nullptr) return AppendScalar(node, values);
  return std::all_of(array->begin(), array->end(),
                     [&](const toml::node& element) { return AppendScalar(element, values); });
}

}  // namespace

StatusOr<std::vector<ConfigEntry>> ReadConfigFile(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                     error.description());
  }
  std::vector<ConfigEntry> entries;
  for (const auto& [key, node] : table) {
    ConfigEntry& entry = entries.emplace_back(
        ConfigEntry{.key = std::string(key.str()), .line_number = node.source().begin.line});
    if (!AppendValues(node, entry.values)) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "{}:{}: key '{}' must hold a string, a number, a boolean or an array of them", path,
          entry.line_number, entry.key);
    }
  }
  return entries;
}

}  // namespace waybill
