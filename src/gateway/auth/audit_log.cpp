#include "gateway/auth/audit_log.h"

#include <string>
#include <string_view>

#include "common/log.h"
#include "gateway/auth/key_text.h"

namespace waybill {
namespace {

constexpr LogMessage kExportMessage("export request", /*is_audit=*/true);
constexpr LogMessage kQueryMessage("query request", /*is_audit=*/true);
constexpr LogMessage kAdminMessage("admin request", /*is_audit=*/true);
constexpr LogMessage kRefusalMessage("refused an export or admin request", /*is_audit=*/true);

}  // namespace

bool IsAudited(const Route& route) {
  return route.required_role == proto::KEY_ROLE_ADMIN || route.handler == ExportEvents ||
         route.handler == QueryEvents;
}

void LogAuditedRequest(const ServerRequest& request, const Route& route, const proto::ApiKey* key,
                       bool is_allowed) {
  // A mirror sends many pages a second, so the handler logs only their erasures.
  if (is_allowed && route.handler == ApplyChanges) return;
  const LogMessage message = route.handler == ExportEvents  ? kExportMessage
                             : route.handler == QueryEvents ? kQueryMessage
                                                            : kAdminMessage;
  // A client may have put a key where its id belongs.
  const std::string_view target = request.target;
  LogInfo(is_allowed ? message : kRefusalMessage,
          {{"method", request.method},
           {"target", target.substr(0, target.find(kKeyPrefix))},
           {"key_id", key != nullptr ? FormatKeyId(GetKeyId(key->digest())) : ""},
           {"key_name", key != nullptr ? key->name() : ""}});
}

}  // namespace waybill
