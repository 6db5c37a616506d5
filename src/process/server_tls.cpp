#include "process/server_tls.h"

#include <algorithm>

#include "common/log.h"
#include "runtime/certificate.h"
#include "runtime/socket_address.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr std::chrono::days kExpiryWarningPeriod(30);
constexpr Duration kExpiryWarningInterval = 1h;

// Returns whether it has logged.
bool WarnAboutExpiry(std::string_view purpose, int64_t expiry_time, const Clock& clock) {
  const auto remaining =
      std::chrono::seconds(expiry_time) - std::chrono::microseconds(clock.GetWallTimeUs());
  if (remaining > kExpiryWarningPeriod) return false;
  const std::string time = FormatExpiryTime(expiry_time);
  const LogFields fields = {{"purpose", purpose}, {"expiry_time", time}};
  if (remaining > 0s) {
    LogWarning("a certificate or its CA expires soon; renew it", fields);
  } else {
    LogError("a certificate or its CA has expired; renew it", fields);
  }
  return true;
}

void LogCredentials(std::string_view purpose, const TlsFiles& files, const TlsContext& context) {
  LogInfo("loaded the certificate",
          {{"purpose", purpose},
           {"path", files.FormatPaths()},
           {"expiry_time", FormatExpiryTime(context.GetSnapshot()->expiry_time)}});
}

}  // namespace

Status ServerSecurity::CheckListener(std::string_view flag, const std::string& address) const {
  if (UsesTls() || is_insecure) return OkStatus();
  ASSIGN_OR_RETURN(const internal::HostAndPort target, internal::ParseAddress(address));
  ASSIGN_OR_RETURN(const auto addresses, internal::ResolveAddress(target));
  if (std::ranges::all_of(addresses, internal::IsLoopbackAddress)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{} {} is not a loopback address, so it needs TLS: create certificates with "
                   "`waybill certs create` and set --tls-dir, or pass --insecure to give everyone "
                   "on the network full access",
                   flag, address);
}

StatusOr<std::shared_ptr<TlsContext>> TlsReloader::LoadContext(std::string_view purpose,
                                                               TlsFiles files, TlsPolicy policy) {
  policy.on_handshake_failure = [](const Status& cause) {
    LogWarning("a TLS handshake failed", {{"error", cause}});
  };
  ASSIGN_OR_RETURN(auto context, LoadTlsContext(files, std::move(policy)));
  LogCredentials(purpose, files, *context);
  contexts_.emplace_back(purpose, context);
  tasks_.Spawn(WatchFiles(std::string(purpose), std::move(files), context));
  return context;
}

StatusOr<std::shared_ptr<TlsContext>> TlsReloader::LoadInternalContext(
    const ServerSecurity& security, TlsPolicy policy) {
  if (!security.UsesTls()) return nullptr;
  return LoadContext("internal", TlsFiles::FromDirectory(security.tls_directory),
                     std::move(policy));
}

Task<> TlsReloader::AddMetrics(MetricSet& metrics) const {
  for (const auto& [purpose, context] : contexts_) {
    metrics.AddGauge("waybill_certificate_expiry_timestamp_seconds",
                     "When the certificate in use, or its CA, expires.",
                     context->GetSnapshot()->expiry_time, {{"purpose", purpose}});
    metrics.AddCounter("waybill_tls_handshake_failures_total",
                       "Handshakes that failed on a certificate or on the protocol.",
                       context->GetHandshakeFailureCount(), {{"purpose", purpose}});
  }
  co_return;
}

Task<> TlsReloader::WatchFiles(std::string purpose, TlsFiles files,
                               std::shared_ptr<TlsContext> context) {
  Clock& clock = runtime_.clock;
  StatusOr<TlsCredentials> previous;
  Status last_error;
  TimePoint warning_time;
  while (true) {
    const std::shared_ptr<const TlsSnapshot> active = context->GetSnapshot();
    if (clock.GetTime() >= warning_time && WarnAboutExpiry(purpose, active->expiry_time, clock)) {
      warning_time = clock.GetTime() + kExpiryWarningInterval;
    }
    co_await SleepFor(clock, kPollInterval);
    const StatusOr<TlsCredentials> current = co_await RunOnWorker(
        runtime_.workers, Lane::kRead, [files] { return files.ReadCredentials(); });
    // Two equal readings show that a copy is not in progress.
    if (std::exchange(previous, current) != current) continue;
    Status status = current.status();
    if (status.ok() && *current != active->credentials) {
      status = co_await RunOnWorker(runtime_.workers, Lane::kRead, [context, update = *current] {
        return context->ReplaceCredentials(update);
      });
      if (status.ok()) LogCredentials(purpose, files, *context);
    }
    if (std::exchange(last_error, status) != status && !status.ok()) {
      LogError("keeping the previous certificate, because the new files cannot be used",
               {{"purpose", purpose}, {"path", files.FormatPaths()}, {"error", status}});
    }
  }
}

}  // namespace waybill
