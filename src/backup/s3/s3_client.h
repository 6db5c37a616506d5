// The requests and responses of the S3 API, apart from their transport.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "backup/s3/xml_element.h"

namespace waybill {

// Of an object, in the request that creates it and in the responses that read it.
inline constexpr const char* kUploadTokenHeader = "x-amz-meta-waybill-upload";

// The parts of "s3://BUCKET/KEY". They point into the path.
struct ObjectAddress {
  static ObjectAddress FromPath(std::string_view path);

  std::string GetBucketPath() const;

  std::string_view bucket;
  std::string_view key;
};

struct S3Request {
  // The path and the query in the canonical form of Signature Version 4. libcurl 7.88 signs them as
  // they are.
  std::string FormatTarget() const;

  const char* method = "GET";
  std::string path;  // "s3://BUCKET" or "s3://BUCKET/KEY".
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;  // "name: value".
  std::string_view body;
  // Unless it is empty, a successful response is an XML document with this root.
  std::string_view response_root;
  // The server may answer 200 at once, and then send only white space for minutes.
  bool has_keepalive_response = false;
};

struct S3Response {
  int64_t status_code = 0;
  std::string etag;
  std::string content_range;
  std::string upload_token;
  std::string body;
  XmlElement document;  // If the request has a response_root.
};

// Parses the document of a successful response, and describes any other. A missing object or upload
// is kNotFound, a failed precondition kAlreadyExists, and a range past the end kOutOfRange. Other
// errors are kUnavailable if a repetition may succeed, and otherwise kUnknown.
Status DecodeS3Response(const S3Request& request, S3Response& response);

// Thread-safe and blocking.
class S3Client {
 public:
  virtual ~S3Client() = default;

  // May repeat the request. Fails as DecodeS3Response does, with the method and the path.
  virtual StatusOr<S3Response> SendRequest(const S3Request& request) = 0;
};

}  // namespace waybill
