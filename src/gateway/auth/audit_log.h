// The log lines that say which key has read events in bulk, or made an admin call.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "gateway/routes.h"

namespace waybill {

bool IsAudited(const Route& route);

class AuditLog {
 public:
  explicit AuditLog(Clock& clock) : clock_(clock) {}

  // key is null if the cluster requires none. Call it before the request has any effect.
  void LogRequest(const ServerRequest& request, const Route& route, const proto::ApiKey* key,
                  bool is_allowed);

 private:
  bool ShouldLogFeedRequest(const ServerRequest& request, uint64_t key_id);

  Clock& clock_;
  TimePoint interval_end_time_ = TimePoint::min();
  absl::flat_hash_set<uint64_t> logged_key_ids_;  // With a feed request in this interval.
};

}  // namespace waybill
