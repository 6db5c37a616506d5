#include "cli/client/settings_commands.h"

#include <nlohmann/json.hpp>

#include "cli/client/json_members.h"
#include "cli/client/json_requests.h"
#include "gateway/json/settings_json.h"

namespace waybill {
namespace {

constexpr const char* kSettingsTarget = "/v1/settings";

std::string FormatSettings(const Json& settings) {
  std::vector<TableRow> rows = {{"SETTING", "VALUE"}};
  for (const auto& member : settings.items()) {
    rows.push_back({member.key(), FormatCell(settings, member.key())});
  }
  return FormatTable(rows);
}

}  // namespace

std::vector<std::string> ListSettingNames() {
  return {std::begin(kSettingNames), std::end(kSettingNames)};
}

Status RunGetSettings(const SettingsOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json settings,
                   FetchJsonObject(options.connection, {.target = kSettingsTarget}));
  if (options.name.empty()) {
    format == OutputFormat::kJson ? PrintJson(settings) : PrintText(FormatSettings(settings));
  } else if (format == OutputFormat::kJson) {
    PrintJson({{options.name, settings.value(options.name, Json())}});
  } else {
    PrintText(EscapeText(FormatCell(settings, options.name)) + '\n');
  }
  return OkStatus();
}

Status RunSetSetting(const SettingsOptions& options, OutputFormat format) {
  // A query parameter is a text, whatever the setting's type.
  std::string target =
      fmt::format("{}?{}={}", kSettingsTarget, options.name, EncodeUrlComponent(options.value));
  // With the revision, an attempt that has timed out cannot undo a later command. A node of an
  // earlier release refuses the parameter.
  const StatusOr<Json> current = FetchJsonObject(
      options.connection, {.target = fmt::format("{}?with_revision=true", kSettingsTarget)});
  if (!absl::IsInvalidArgument(current.status())) RETURN_IF_ERROR(current.status());
  if (current.ok() && current->contains("revision")) {
    target += fmt::format("&revision={}", GetCount(*current, "revision"));
  }
  ASSIGN_OR_RETURN(const Json settings,
                   FetchJsonObject(options.connection, MakeJsonRequest(target, Json::object())));
  format == OutputFormat::kJson ? PrintJson(settings) : PrintText(FormatSettings(settings));
  return OkStatus();
}

}  // namespace waybill
