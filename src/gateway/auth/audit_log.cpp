#include "gateway/auth/audit_log.h"

#include <string>
#include <string_view>

#include "common/log.h"
#include "gateway/auth/key_text.h"

namespace waybill {
namespace {

constexpr LogMessage kExportMessage("export request", /*is_audit=*/true);
constexpr LogMessage kQueryMessage("query request", /*is_audit=*/true);
constexpr LogMessage kFeedMessage("feed request", /*is_audit=*/true);
constexpr LogMessage kAdminMessage("admin request", /*is_audit=*/true);
constexpr LogMessage kRefusalMessage("refused an export or admin request", /*is_audit=*/true);
constexpr Duration kFeedLogInterval = 1min;

}  // namespace

bool IsAudited(const Route& route) {
  return route.required_role == proto::KEY_ROLE_ADMIN || route.handler == ExportEvents ||
         route.handler == QueryEvents || route.handler == ReadChanges;
}

// A consumer reads many pages a second, so only its start and one page in each interval are logged.
bool AuditLog::ShouldLogFeedRequest(const ServerRequest& request, uint64_t key_id) {
  if (clock_.GetTime() >= interval_end_time_) {
    interval_end_time_ = clock_.GetTime() + kFeedLogInterval;
    logged_key_ids_.clear();
  }
  return logged_key_ids_.insert(key_id).second ||
         request.target.find("cursor=") == std::string::npos;
}

void AuditLog::LogRequest(const ServerRequest& request, const Route& route,
                          const proto::ApiKey* key, bool is_allowed) {
  // A mirror sends many pages a second, so the handler logs only their erasures.
  if (is_allowed && route.handler == ApplyChanges) return;
  const uint64_t key_id = key != nullptr ? GetKeyId(key->digest()) : 0;
  if (is_allowed && route.handler == ReadChanges && !ShouldLogFeedRequest(request, key_id)) return;
  const LogMessage message = route.handler == ExportEvents  ? kExportMessage
                             : route.handler == ReadChanges ? kFeedMessage
                             : route.handler == QueryEvents ? kQueryMessage
                                                            : kAdminMessage;
  // A client may have put a key where its id belongs.
  const std::string_view target = request.target;
  LogInfo(is_allowed ? message : kRefusalMessage,
          {{"method", request.method},
           {"target", target.substr(0, target.find(kKeyPrefix))},
           {"key_id", key != nullptr ? FormatKeyId(key_id) : ""},
           {"key_name", key != nullptr ? key->name() : ""}});
}

}  // namespace waybill
