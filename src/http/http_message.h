// What the HTTP server and its handler exchange.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "common/budget.h"
#include "common/status.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace waybill {

inline constexpr std::string_view kJsonMediaType = "application/json";
inline constexpr std::string_view kNdjsonMediaType = "application/x-ndjson";
// In the order of BatchFormat.
inline constexpr std::string_view kBatchMediaTypes[] = {kNdjsonMediaType, kJsonMediaType,
                                                        "text/csv"};

// The User-Agent of the waybill commands.
inline constexpr std::string_view kCommandUserAgent = "waybill";
// A node's response has its cluster's id in this header. A request with another id gets a 421.
inline constexpr std::string_view kClusterHeaderName = "Waybill-Cluster";
// In the response to an export, it names the format of its cursors. In the request, it names the
// latest format that the client can compute.
inline constexpr std::string_view kExportFormatHeaderName = "Waybill-Cursor-Format";
// With this request header, a streamed body has kProgressByte at its start and at any position at
// which the node is busy without output, and kEndByte at its end.
inline constexpr std::string_view kProgressHeaderName = "Waybill-Progress";
inline constexpr char kProgressByte = '\t';  // The JSON that a node writes has neither.
inline constexpr char kEndByte = '\r';
// The interval of kProgressByte during one slow page: half of the commands' default attempt
// timeout. A page that fails sooner gets an error response.
inline constexpr std::chrono::seconds kMaxSilenceDuration{5};

// A connection reuses one, so that its strings are allocated once. A missing header is empty, and
// the values of a repeated header are joined by commas.
struct ServerRequest {
  std::string method;
  std::string target;
  std::string content_type;
  std::string content_encoding;
  std::string accept_encoding;
  std::string token;       // The Waybill-Token header.
  std::string cluster_id;  // The header kClusterHeaderName.
  std::string idempotency_key;
  std::string cursor_format;  // The header kExportFormatHeaderName.
  std::string authorization;
  std::string host;
  std::string origin;
  std::string fetch_site;          // The Sec-Fetch-Site header.
  std::string fetch_destination;   // The Sec-Fetch-Dest header.
  uint64_t producer_digest = 0;    // Of the headers that are the same in one producer's requests.
  bool expects_continue = false;   // The client waits for "100 Continue" to send the body.
  bool is_from_command = false;    // Its User-Agent is kCommandUserAgent.
  bool accepts_progress = false;   // It has the header kProgressHeaderName.
  bool accepts_chunks = true;      // False for HTTP/1.0.
  bool lacks_body_length = false;  // It has neither Content-Length nor Transfer-Encoding.
  bool is_authorized = false;      // The HeaderCheck has accepted it for a route that needs a key.
  std::string body;
  Reservation body_reservation;
};

// A response body that is produced as fast as the client reads it.
class BodyStream {
 public:
  virtual ~BodyStream() = default;

  // Returns the next bytes, which may be none, or nothing at the end. An error aborts the response.
  virtual Task<StatusOr<std::optional<std::string>>> ReadChunk() = 0;
  // Applies the Content-Encoding to the next bytes of the body, progress bytes included. The client
  // can decode all of them from the results so far.
  virtual Task<std::string> EncodeBytes(std::string bytes, bool /*is_last*/) { co_return bytes; }
};

struct ServerResponse {
  int status_code = 200;
  std::string_view content_type = kJsonMediaType;
  std::string extra_headers;  // Each line ends in CRLF.
  std::string body;
  std::unique_ptr<BodyStream> stream;  // If set, it replaces body.
  // If set, it accounts for body, which the budget for responses then never refuses.
  std::shared_ptr<Reservation> reservation;
  // For a batch that some shards have failed: when the others had confirmed their events.
  std::optional<TimePoint> confirmation_time;
};

// Sees each request once its header is complete, before any of its body is read or invited with
// "100 Continue". A response that it returns refuses the request, and ends the connection.
using HeaderCheck = std::function<std::optional<ServerResponse>(ServerRequest&, bool has_body)>;

std::string_view GetReasonPhrase(int status_code);

// Invalid UTF-8 in document's strings is replaced.
ServerResponse MakeJsonResponse(const nlohmann::ordered_json& document);

// The body is {"error": {...}} and the members of other_members. 429 and 503 are retryable.
ServerResponse MakeErrorResponse(int status_code, std::string_view message);
ServerResponse MakeErrorResponse(int status_code, std::string_view message,
                                 const nlohmann::ordered_json& other_members);
ServerResponse MakeErrorResponse(const Status& error);
// response must be a 429 of MakeErrorResponse.
void SetMinRetryDelay(Duration min_delay, ServerResponse& response);

constexpr bool IsRetryableStatusCode(int status_code) {
  return status_code == 429 || status_code == 503;
}

}  // namespace waybill
