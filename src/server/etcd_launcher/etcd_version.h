// The versions of etcd whose flags and files the launcher knows.
#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace waybill {

// output is that of `etcd --version`. The error names the remedy.
Status CheckEtcdVersion(std::string_view output);

// Fails if version, the cluster version in a data directory, is above the supported ones.
Status CheckEtcdClusterVersion(std::string_view version);

// Returns the path of the etcd executable, which has a supported version.
StatusOr<std::string> FindEtcd();

}  // namespace waybill
