// Files that hold an API key. No error repeats their contents.
#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace waybill {

// Ignores a byte order mark and surrounding white space. Errors name source.
StatusOr<std::string> ParseKeyText(std::string_view text, std::string_view source);
StatusOr<std::string> ReadKeyFile(const std::string& path);

// Finds most causes of a failure of WriteKeyFile before the key exists. Also refuses a file that is
// not empty, which may hold the only copy of another key.
Status CheckKeyFilePath(const std::string& path);
// Replaces the file atomically. Only its owner can read it.
Status WriteKeyFile(const std::string& path, const std::string& key_text);

}  // namespace waybill
