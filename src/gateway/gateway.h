#pragma once

#include <functional>
#include <string>

#include "gateway/router.h"

namespace waybill {

// The public HTTP API of one node.
class Gateway {
 public:
  // is_ready answers /readyz. topology is the node's current pointer, and must outlive the gateway.
  Gateway(Runtime& runtime, Router& router, const SharedTopology& topology,
          std::function<bool()> is_ready);
  ~Gateway();

  Status Listen(const std::string& address);
};

}  // namespace waybill
