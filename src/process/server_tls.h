// The TLS configuration of a server process.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "metrics/metric_set.h"
#include "process/tls_files.h"
#include "runtime/runtime.h"

namespace waybill {

struct ServerSecurity {
  std::string tls_directory;
  bool is_insecure = false;  // Allows plaintext beyond loopback.

  bool UsesTls() const { return !tls_directory.empty(); }
  // Fails if address, the value of flag, would expose a plaintext port to other machines.
  Status CheckListener(std::string_view flag, const std::string& address) const;
};

// Loads a server's TLS contexts, keeps them equal to their files, and logs when they will expire.
class TlsReloader {
 public:
  explicit TlsReloader(Runtime& runtime) : runtime_(runtime) {}

  // purpose names the context in the log.
  StatusOr<std::shared_ptr<TlsContext>> LoadContext(std::string_view purpose, TlsFiles files,
                                                    TlsPolicy policy);
  // The context for mutual TLS with the other processes, or null if security has no TLS.
  StatusOr<std::shared_ptr<TlsContext>> LoadInternalContext(const ServerSecurity& security,
                                                            TlsPolicy policy);

  Task<> AddMetrics(MetricSet& metrics) const;

 private:
  Task<> WatchFiles(std::string purpose, TlsFiles files, std::shared_ptr<TlsContext> context);

  Runtime& runtime_;
  std::vector<std::pair<std::string, std::shared_ptr<TlsContext>>> contexts_;  // With the purposes.
  TaskScope tasks_;
};

}  // namespace waybill
