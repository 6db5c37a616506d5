// The JSON of GET /v1/cluster and GET /v1/parts.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "proto/coordinator.pb.h"
#include "proto/node.pb.h"

namespace waybill {

// Many JSON libraries cannot hold a 64-bit integer.
std::string FormatHex(uint64_t value);
// Null for an empty text.
nlohmann::ordered_json MakeOptionalText(const std::string& text);
// Null for an unknown id.
nlohmann::ordered_json RenderProcessName(const proto::Topology& topology, uint32_t id);

nlohmann::ordered_json RenderClusterStatus(const proto::ClusterStatusResponse& status);
// Adds the traffic samples and the last finished operations.
void AddClusterHistory(const proto::ClusterStatusResponse& status,
                       nlohmann::ordered_json& document);

// Paths appear only if has_node, that is, if the client chose the node that listed the parts.
nlohmann::ordered_json RenderPartList(const proto::ListPartsResponse& list, bool has_node);

}  // namespace waybill
