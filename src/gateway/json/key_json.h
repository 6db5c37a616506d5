// The replies of the key endpoints. The command line renders a coordinator's reply the same way.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "common/status.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// The error does not repeat text, which may be a key instead of its id.
StatusOr<uint64_t> ParseKeyId(std::string_view text);

// Describes the created key, the revoked id, or all keys if request has no change.
nlohmann::ordered_json RenderKeyResponse(const proto::UpdateKeysRequest& request,
                                         const proto::UpdateKeysResponse& response);

}  // namespace waybill
