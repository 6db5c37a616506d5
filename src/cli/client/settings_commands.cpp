#include "cli/client/settings_commands.h"

#include <nlohmann/json.hpp>

#include "cli/client/job_polling.h"
#include "cli/run_task.h"
#include "gateway/settings_json.h"

namespace waybill {
namespace {

constexpr const char* kSettingsTarget = "/v1/settings";

Task<StatusOr<Json>> PostSetting(Runtime& runtime, const SettingsOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto client, CreateClient(runtime, options.connection));
  // A query parameter is a text, whatever the setting's type.
  const std::string target =
      fmt::format("{}?{}={}", kSettingsTarget, options.name, EncodeUrlComponent(options.value));
  co_return co_await PostJson(*client, target, Json::object());
}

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
  ASSIGN_OR_RETURN(const Json settings, FetchJsonObject(options.connection, kSettingsTarget));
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
  ASSIGN_OR_RETURN(const Json settings, RunTask(PostSetting, options));
  format == OutputFormat::kJson ? PrintJson(settings) : PrintText(FormatSettings(settings));
  return OkStatus();
}

}  // namespace waybill
