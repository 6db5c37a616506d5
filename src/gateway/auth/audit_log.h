// The log lines that say which key has exported or queried events, or made an admin call.
#pragma once

#include "gateway/routes.h"

namespace waybill {

bool IsAudited(const Route& route);

// key is null if the cluster requires none. Call it before the request has any effect.
void LogAuditedRequest(const ServerRequest& request, const Route& route, const proto::ApiKey* key,
                       bool is_allowed);

}  // namespace waybill
