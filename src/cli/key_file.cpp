#include "cli/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <filesystem>

#include "gateway/auth/key_text.h"
#include "process/system.h"

namespace waybill {

namespace fs = std::filesystem;

StatusOr<std::string> ParseKeyText(std::string_view text, std::string_view source) {
  std::string key_text(
      absl::StripAsciiWhitespace(absl::StripPrefix({text.data(), text.size()}, "\xef\xbb\xbf")));
  if (IsKeyText(key_text)) return key_text;
  return MakeError(StatusCode::kInvalidArgument, "{} holds no API key; expected {}", source,
                   kKeyTextDescription);
}

StatusOr<std::string> ReadKeyFile(const std::string& path) {
  if (IsKeyText(path))
    return absl::InvalidArgumentError("expected the path of a file, got an API key");
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  return ParseKeyText(text, path);
}

Status CheckKeyFilePath(const std::string& path) {
  std::error_code error;
  const fs::file_status status = fs::symlink_status(path, error);
  if (fs::exists(status) && !fs::is_regular_file(status)) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not a regular file", path);
  }
  if (fs::exists(status) && !fs::is_empty(path, error)) {
    return MakeError(StatusCode::kAlreadyExists,
                     "{} is not empty; delete it or choose another path", path);
  }
  if (access((fs::path(path).parent_path() / ".").c_str(), W_OK) == 0) return OkStatus();
  return MakeSystemError("create", path);
}

Status WriteKeyFile(const std::string& path, const std::string& key_text) {
  return ReplaceFile(path, key_text + '\n', Durability::kSynced, 0600);
}

}  // namespace waybill
