// The JSON of an operation.
#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "proto/operations.pb.h"

namespace waybill {

// The name of an operation kind in the HTTP API, and the arguments that the kind takes.
struct OperationSignature {
  proto::OperationKind kind;
  std::string_view name;
  int shard_count = 0;
  bool has_node = false;
  bool has_target_node = false;
  bool has_directory = false;
};

// The kinds that a client can submit.
inline constexpr auto kOperationSignatures = std::to_array<OperationSignature>({
    {proto::OPERATION_KIND_ADD_REPLICA, "add_replica", 1, true},
    {proto::OPERATION_KIND_REMOVE_REPLICA, "remove_replica", 1, true},
    {proto::OPERATION_KIND_REPLACE_NODE, "replace_node", 0, true, true},
    {proto::OPERATION_KIND_DRAIN_NODE, "drain_node", 0, true},
    {proto::OPERATION_KIND_UNDRAIN_NODE, "undrain_node", 0, true},
    {proto::OPERATION_KIND_FORGET_NODE, "forget_node", 0, true},
    {proto::OPERATION_KIND_SPLIT_SHARD, "split_shard", 1},
    {proto::OPERATION_KIND_MERGE_SHARDS, "merge_shards", 2},
    {proto::OPERATION_KIND_REBALANCE, "rebalance"},
    {.kind = proto::OPERATION_KIND_BACKUP, .name = "backup", .has_directory = true},
    {.kind = proto::OPERATION_KIND_RESTORE, .name = "restore", .has_directory = true},
});

// An operation with id 0 is the plan of a dry run.
nlohmann::ordered_json RenderOperation(const proto::OperationStatus& status);

std::string_view GetOperationStateName(proto::OperationState state);

}  // namespace waybill
