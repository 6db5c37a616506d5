#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "runtime/tls_context.h"

namespace waybill {

// The certificates on which the connections of one etcd process may rest.
class CredentialTracker {
 public:
  // etcd reads its CAs only at its start.
  explicit CredentialTracker(const TlsSnapshot& start_snapshot);

  // Returns why a connection may have an invalid certificate that a restart would end, or an empty
  // string. Call it regularly, so that it sees each identity that etcd presents.
  std::string_view FindRestartCause(const TlsSnapshot& snapshot, int64_t unix_seconds);

 private:
  std::set<std::string> start_anchors_;  // PEM text.
  int64_t min_expiry_time_;
  std::optional<int64_t> ca_removal_time_;
};

}  // namespace waybill
