#pragma once

#include <string>
#include <vector>

namespace waybill {

struct AccessOptions {
  // With TLS a node always requires API keys, and its certificate limits the host names.
  bool has_tls = false;
  // The DNS names, other than localhost, that Host may have without TLS. A port is ignored.
  std::vector<std::string> allowed_hosts;
};

}  // namespace waybill
