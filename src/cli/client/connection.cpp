#include "cli/client/connection.h"

#include <absl/strings/str_split.h>

#include <cstdlib>
#include <filesystem>

#include "cli/key_file.h"
#include "cli/local/local_cluster.h"
#include "process/tls_files.h"

namespace waybill {
namespace {

constexpr Duration kRetryReportInterval = 1s;

// The result is empty if there is none.
StatusOr<std::string> ResolveCaPath(const ConnectionOptions& options) {
  if (!options.ca_path.empty()) return options.ca_path;
  if (!options.directory.empty()) {
    ASSIGN_OR_RETURN(const LocalCluster cluster,
                     LocalCluster::Open(options.directory, LocalCluster::Access::kRead));
    return cluster.GetCaPath();
  }
  const char* const variable = std::getenv("WAYBILL_CA_FILE");
  return variable != nullptr ? variable : "";
}

// Keeps the loaded CAs if the file is unchanged or unusable.
void ReloadCaFile(const std::string& path, TlsContext& tls) {
  // Reading a pipe again could block.
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) return;
  StatusOr<TlsCredentials> credentials = TlsFiles{.ca_path = path}.ReadCredentials();
  // A file that is being overwritten may be empty, which would mean the system's CAs.
  if (credentials.ok() && !credentials->ca_pem.empty() &&
      *credentials != tls.GetSnapshot()->credentials) {
    tls.ReplaceCredentials(*std::move(credentials)).IgnoreError();
  }
}

}  // namespace

StatusOr<std::vector<std::string>> ResolveEndpoints(const ConnectionOptions& options) {
  if (!options.endpoints.empty()) return options.endpoints;
  if (!options.directory.empty()) {
    ASSIGN_OR_RETURN(const LocalCluster cluster,
                     LocalCluster::Open(options.directory, LocalCluster::Access::kRead));
    return cluster.ListEndpoints();
  }
  const char* const variable = std::getenv("WAYBILL_ENDPOINT");
  std::vector<std::string> endpoints =
      absl::StrSplit(variable != nullptr ? variable : "", absl::ByAnyChar(", "), absl::SkipEmpty());
  if (!endpoints.empty()) return endpoints;
  return MakeError(
      StatusCode::kInvalidArgument,
      "no cluster is named; pass --endpoint URL or --dir DIR, or set WAYBILL_ENDPOINT");
}

StatusOr<std::shared_ptr<TlsContext>> LoadClientTls(const ConnectionOptions& options) {
  ASSIGN_OR_RETURN(const std::string path, ResolveCaPath(options));
  if (path.empty()) return nullptr;
  return LoadTlsContext({.ca_path = path});
}

StatusOr<std::function<void()>> MakeCaReloader(const ConnectionOptions& options,
                                               std::shared_ptr<TlsContext> tls) {
  ASSIGN_OR_RETURN(const std::string path, ResolveCaPath(options));
  return [path, tls = std::move(tls)] {
    if (tls != nullptr) ReloadCaFile(path, *tls);
  };
}

StatusOr<std::string> ResolveApiKey(const ConnectionOptions& options) {
  if (!options.api_key.empty()) return options.api_key;
  if (!options.directory.empty()) {
    StatusOr<std::string> key_text = ReadKeyFile(LocalCluster::GetAdminKeyPath(options.directory));
    if (!absl::IsNotFound(key_text.status())) return key_text;
  }
  const char* const variable = std::getenv("WAYBILL_API_KEY");
  if (variable == nullptr || *variable == '\0') return "";
  return ParseKeyText(variable, "WAYBILL_API_KEY");
}

StatusOr<std::unique_ptr<HttpClient>> CreateClient(Runtime& runtime,
                                                   const ConnectionOptions& options,
                                                   EndpointSelection selection) {
  ASSIGN_OR_RETURN(std::vector<std::string> endpoints, ResolveEndpoints(options));
  ASSIGN_OR_RETURN(auto tls, LoadClientTls(options));
  ASSIGN_OR_RETURN(std::string api_key, ResolveApiKey(options));
  ASSIGN_OR_RETURN(auto reload_tls, MakeCaReloader(options, tls));
  auto report_retry = [&clock = runtime.clock,
                       next_time = TimePoint()](const Status& cause) mutable {
    if (clock.GetTime() < next_time) return;
    next_time = clock.GetTime() + kRetryReportInterval;
    PrintDiagnostic("retrying: " + EscapeText(GetMessage(cause)));
  };
  return HttpClient::Create(runtime, {.endpoints = std::move(endpoints),
                                      .tls = std::move(tls),
                                      .reload_tls = std::move(reload_tls),
                                      .api_key = std::move(api_key),
                                      .selection = selection,
                                      .attempt_timeout = options.attempt_timeout,
                                      .total_timeout = options.total_timeout,
                                      .on_retry = report_retry});
}

std::string AddQueryParameters(
    std::string target,
    std::initializer_list<std::pair<std::string_view, std::string_view>> parameters) {
  for (const auto& [name, value] : parameters) {
    if (value.empty()) continue;
    const char separator = target.find('?') == std::string::npos ? '?' : '&';
    target += fmt::format("{}{}={}", separator, name, EncodeUrlComponent(value));
  }
  return target;
}

std::string AddReadParameters(std::string target, const ReadParameters& parameters) {
  return AddQueryParameters(std::move(target), {{"from", parameters.from},
                                                {"to", parameters.to},
                                                {"timezone", parameters.timezone},
                                                {"token", parameters.token},
                                                {"consistency", parameters.consistency}});
}

Status MakeMalformedResponseError(std::string_view target, std::string_view cause) {
  return MakeError(StatusCode::kInternal, "the response to {} is malformed: {}", target, cause);
}

}  // namespace waybill
