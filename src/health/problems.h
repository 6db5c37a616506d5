// What is wrong with a cluster, and what to do about it. `healthy`, the text of `waybill status`,
// the operator page's banner and the metric waybill_cluster_problems all derive from this list.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "health/cluster_health.h"

namespace waybill {

// From the worst to the best.
enum class Severity : uint8_t {
  kOutage,    // Requests fail.
  kDegraded,  // A component has failed, and redundancy masks it.
  kUnknown,   // The state of a component is unconfirmed.
  kChanging,  // An operation is moving replicas.
  kNotice,    // The cluster is healthy all the same.
};

// Its name in the API.
std::string_view GetSeverityName(Severity severity);

struct Problem {
  std::string_view kind;  // A stable identifier; docs/api.md lists them.
  Severity severity = Severity::kDegraded;
  std::string summary;  // One clause.
  std::string detail;   // Sentences, or empty.
  std::string remedy;   // Sentences.
};

// The worst comes first.
std::vector<Problem> ListProblems(const ClusterHealth& health);
bool IsHealthy(std::span<const Problem> problems);

}  // namespace waybill
