// How the client commands reach a cluster.
#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "http/http_client.h"
#include "process/output.h"

namespace waybill {

struct ConnectionOptions {
  std::vector<std::string> endpoints;
  std::string directory;  // Of a local cluster.
  std::string ca_path;
  std::string api_key;
  Duration attempt_timeout = 10s;
  Duration total_timeout = 30s;
};

// The query parameters that every read takes. An empty one is not sent.
struct ReadParameters {
  std::string from;
  std::string to;
  std::string timezone;
  std::string token;
  std::string consistency;
};

// Uses options.endpoints, or else options.directory, or else WAYBILL_ENDPOINT.
StatusOr<std::vector<std::string>> ResolveEndpoints(const ConnectionOptions& options);

// Trusts options.ca_path, or else the CA of options.directory, or else WAYBILL_CA_FILE. Returns
// null if there is none.
StatusOr<std::shared_ptr<TlsContext>> LoadClientTls(const ConnectionOptions& options);
// Returns HttpClientOptions::reload_tls for the result of LoadClientTls.
StatusOr<std::function<void()>> MakeCaReloader(const ConnectionOptions& options,
                                               std::shared_ptr<TlsContext> tls);

// Uses options.api_key, or else the admin key of options.directory, or else WAYBILL_API_KEY. The
// result is empty if there is none.
StatusOr<std::string> ResolveApiKey(const ConnectionOptions& options);

// The client reports its retries on standard error, at most once a second.
StatusOr<std::unique_ptr<HttpClient>> CreateClient(
    Runtime& runtime, const ConnectionOptions& options,
    EndpointSelection selection = EndpointSelection::kRoundRobin);

// Returns target with the parameters whose values are not empty added to its query.
std::string AddQueryParameters(
    std::string target,
    std::initializer_list<std::pair<std::string_view, std::string_view>> parameters);
std::string AddReadParameters(std::string target, const ReadParameters& parameters);

Status MakeMalformedResponseError(std::string_view target, std::string_view cause);

}  // namespace waybill
