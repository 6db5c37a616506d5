#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/status.h"

namespace waybill {

struct ConfigEntry {
  std::string key;
  std::vector<std::string> values;  // As they would be written on the command line.
  uint32_t line_number = 0;
};

// Reads a TOML file whose values are strings, numbers, booleans, or arrays of them.
StatusOr<std::vector<ConfigEntry>> ReadConfigFile(const std::string& path);

}  // namespace waybill
