#pragma once

#include <optional>

#include "cli/client/records.h"
#include "query/query_limits.h"

namespace waybill {

// Without --limit, a table shows this many events.
inline constexpr uint64_t kDefaultTableEventCount = 100;

struct QueryOptions {
  ConnectionOptions connection;
  ReadParameters read;
  RecordOptions output;
  std::vector<std::string> conditions;
  bool is_latest = false;
  std::vector<std::string> latest_conditions;
  std::vector<std::string> group_keys;
  std::vector<std::string> aggregates;
  std::string order;
  std::string cursor;
  std::optional<uint64_t> limit;
  Duration query_timeout = kDefaultQueryTimeout;
};

// Prints the groups, or follows the cursors and prints the events.
Status RunQuery(const QueryOptions& options, OutputFormat format);

}  // namespace waybill
