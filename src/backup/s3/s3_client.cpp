#include "backup/s3/s3_client.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "manifest/backup_features.h"

namespace waybill {
namespace {

struct ErrorClass {
  std::string_view code;
  StatusCode status_code;
};

// The codes whose class does not follow from the HTTP status. That of an error within a successful
// response is 200.
constexpr ErrorClass kErrorClasses[] = {
    {"NoSuchKey", StatusCode::kNotFound},
    {"NoSuchUpload", StatusCode::kNotFound},
    {"InvalidPart", StatusCode::kNotFound},
    // The object is archived. Unlike another refusal, it says nothing about the other objects.
    {"InvalidObjectState", StatusCode::kFailedPrecondition},
    {"InternalError", StatusCode::kUnavailable},
    {"ServiceUnavailable", StatusCode::kUnavailable},
    {"SlowDown", StatusCode::kUnavailable},
    {"ConditionalRequestConflict", StatusCode::kUnavailable},
    {"OperationAborted", StatusCode::kUnavailable},
    // The body was cut or changed in transit.
    {"RequestTimeout", StatusCode::kUnavailable},
    {"IncompleteBody", StatusCode::kUnavailable},
    {"BadDigest", StatusCode::kUnavailable},
    {"XAmzContentSHA256Mismatch", StatusCode::kUnavailable},
};

StatusCode ClassifyError(int64_t status_code, std::string_view code) {
  const auto* const found = std::ranges::find(kErrorClasses, code, &ErrorClass::code);
  if (found != std::end(kErrorClasses)) return found->status_code;
  if (status_code == 412) return StatusCode::kAlreadyExists;
  if (status_code == 416) return StatusCode::kOutOfRange;
  const bool is_transient =
      status_code == 408 || status_code == 429 || (status_code >= 500 && status_code != 501);
  return is_transient ? StatusCode::kUnavailable : StatusCode::kUnknown;
}

Status DecodeS3Error(int64_t status_code, const XmlElement& error) {
  const std::string_view code = error.GetChildText("Code");
  // The other children may quote the request, which has the session token.
  return MakeError(ClassifyError(status_code, code), "{} (HTTP {}): {}", code, status_code,
                   error.GetChildText("Message"));
}

std::string EncodeUri(std::string_view text, std::string_view unescaped_symbols) {
  std::string encoded;
  for (const char byte : text) {
    if (absl::ascii_isalnum(byte) || unescaped_symbols.find(byte) != std::string_view::npos) {
      encoded += byte;
    } else {
      fmt::format_to(std::back_inserter(encoded), "%{:02X}", uint8_t(byte));
    }
  }
  return encoded;
}

}  // namespace

ObjectAddress ObjectAddress::FromPath(std::string_view path) {
  WAYBILL_CHECK(IsBucketLocation(path));
  path.remove_prefix(kBucketScheme.size());
  const size_t separator_index = path.find('/');
  if (separator_index == std::string_view::npos) return {path};
  return {path.substr(0, separator_index), path.substr(separator_index + 1)};
}

std::string ObjectAddress::GetBucketPath() const {
  return fmt::format("{}{}", kBucketScheme, bucket);
}

std::string S3Request::FormatTarget() const {
  std::string target = "/" + EncodeUri(path.substr(kBucketScheme.size()), "-._~/");
  char separator = '?';
  for (const auto& [name, value] : query) {
    target += fmt::format("{}{}={}", std::exchange(separator, '&'), name, EncodeUri(value, "-._~"));
  }
  return target;
}

Status DecodeS3Response(const S3Request& request, S3Response& response) {
  const int64_t status_code = response.status_code;
  const bool is_success = status_code / 100 == 2;
  if (is_success && request.response_root.empty()) return OkStatus();
  StatusOr<XmlElement> document = ParseXml(response.body);
  if (document.ok() && document->name == "Error") return DecodeS3Error(status_code, *document);
  if (!is_success) {
    return MakeError(ClassifyError(status_code, ""), "HTTP {} without an S3 error code",
                     status_code);
  }
  if (!document.ok()) return absl::UnavailableError(document.status().message());
  if (document->name != request.response_root) {
    return MakeError(StatusCode::kUnknown, "the response is a {}, expected a {}", document->name,
                     request.response_root);
  }
  response.document = *std::move(document);
  return OkStatus();
}

}  // namespace waybill
