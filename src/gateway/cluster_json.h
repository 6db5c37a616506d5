// The JSON of GET /v1/cluster and GET /v1/parts.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "proto/coordinator.pb.h"
#include "proto/node.pb.h"

namespace waybill {

nlohmann::ordered_json RenderClusterStatus(const proto::ClusterStatusResponse& status);

// Paths appear only if has_node, that is, if the client chose the node that listed the parts.
nlohmann::ordered_json RenderPartList(const proto::ListPartsResponse& list, bool has_node);

}  // namespace waybill
