// The commands that start, follow and cancel operations.
#pragma once

#include <map>
#include <optional>
#include <vector>
#include "cli/client/connection.h"
#include "common/ids.h"

namespace waybill {

struct SubmitOptions {
  ConnectionOptions connection;
  std::string kind;  // As in the HTTP API.
  std::vector<ShardId> shard_ids;
  std::string node_name;
  std::string target_node_name;
  std::string directory;
  std::string backup_name;
  std::string request_id;  // Empty: a random one.
  bool is_dry_run = false;
  bool allows_data_loss = false;
  bool allows_other_tzdata = false;
  std::string tie_order;
  std::optional<bool> should_verify_all;
  // The parameters that select the events of a partial restore, by their names in the HTTP API.
  std::map<std::string, std::string> restore_filter;
  bool should_wait = false;
};

struct OperationOptions {
  ConnectionOptions connection;
  uint64_t operation_id = 0;
  bool should_wait = false;
};

struct SafeToStopOptions {
  ConnectionOptions connection;
  std::vector<std::string> names;
  std::vector<std::string> racks;
};

// These two print the operation, and then fail if it has failed or was cancelled.
Status RunSubmitOperation(const SubmitOptions& options, OutputFormat format);
Status RunWaitForOperation(const OperationOptions& options, OutputFormat format);
// Prints the operation, and then fails if it has ended in any other way than by a cancellation.
Status RunCancelOperation(const OperationOptions& options, OutputFormat format);

Status RunShowOperation(const OperationOptions& options, OutputFormat format);
Status RunListOperations(const OperationOptions& options, OutputFormat format);

// Fails unless the cluster confirms that it is safe.
Status RunSafeToStop(const SafeToStopOptions& options, OutputFormat format);

}  // namespace waybill
