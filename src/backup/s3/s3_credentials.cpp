#include "backup/s3/s3_credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <boost/property_tree/ini_parser.hpp>
#include <sstream>

#include "common/bytes.h"
#include "runtime/posix_file_system.h"
#include "storage/file_operations.h"

namespace waybill {
namespace {

using Profile = boost::property_tree::ptree;

constexpr uint64_t kMaxFileBytes = kMiB;

StatusOr<std::string> GetValue(const Profile& profile, const char* key, bool is_required) {
  std::string value = profile.get(key, "");
  if (is_required && value.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the profile [default] has no {}", key);
  }
  // The value becomes part of an HTTP header.
  if (std::ranges::all_of(value, absl::ascii_isgraph)) return value;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} has a space or a character that is not printable ASCII", key);
}

StatusOr<std::string> ReadText(const std::string& path) {
  PosixFileSystem file_system;
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  if (size <= kMaxFileBytes) return ReadFileContents(*file);
  return MakeError(StatusCode::kOutOfRange, "it has {} bytes, expected at most {}", size,
                   kMaxFileBytes);
}

}  // namespace

std::string S3Credentials::RedactSecrets(std::string_view text) const {
  constexpr const char* kReplacement = "[redacted]";
  // An empty pattern matches nothing.
  return absl::StrReplaceAll({text.data(), text.size()},
                             {{secret_access_key, kReplacement}, {session_token, kReplacement}});
}

StatusOr<S3Credentials> ParseS3Credentials(const std::string& text) {
  Profile profiles;
  try {
    std::istringstream stream(text);
    boost::property_tree::read_ini(stream, profiles);
  } catch (const boost::property_tree::ini_parser_error& error) {
    return MakeError(StatusCode::kInvalidArgument,
                     "line {}: {}; expected the format of an AWS shared credentials file",
                     error.line(), error.message());
  }
  // Keys before the first section belong to the root.
  const Profile& profile = profiles.get_child("default", profiles);
  S3Credentials credentials;
  ASSIGN_OR_RETURN(credentials.access_key_id, GetValue(profile, "aws_access_key_id", true));
  ASSIGN_OR_RETURN(credentials.secret_access_key, GetValue(profile, "aws_secret_access_key", true));
  ASSIGN_OR_RETURN(credentials.session_token, GetValue(profile, "aws_session_token", false));
  return credentials;
}

StatusOr<S3Credentials> ReadS3Credentials(const std::string& path) {
  const StatusOr<std::string> text = ReadText(path);
  StatusOr<S3Credentials> credentials = text.ok() ? ParseS3Credentials(*text) : text.status();
  if (credentials.ok()) return credentials;
  // Neither kNotFound nor kInternal, which would describe the requested object.
  return MakeError(IsRetryable(text.status()) ? StatusCode::kUnavailable : StatusCode::kUnknown,
                   "cannot use s3_credentials_file {}: {}", path, credentials.status());
}

}  // namespace waybill
