// `waybill settings`.
#pragma once

#include "cli/client/connection.h"

namespace waybill {

struct SettingsOptions {
  ConnectionOptions connection;
  std::string name;  // Empty: every setting.
  std::string value;
};

std::vector<std::string> ListSettingNames();

Status RunGetSettings(const SettingsOptions& options, OutputFormat format);
Status RunSetSetting(const SettingsOptions& options, OutputFormat format);

}  // namespace waybill
