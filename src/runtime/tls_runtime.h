#pragma once

#include <memory>

#include "runtime/runtime.h"

namespace waybill {

// A view of a Runtime in which every connection uses tls, unless that is null.
class TlsRuntime {
 public:
  TlsRuntime(Runtime& base, std::shared_ptr<TlsContext> tls)
      : network_(tls != nullptr ? base.network.CreateTlsNetwork(std::move(tls)) : nullptr),
        runtime_{base.clock, network_ != nullptr ? *network_ : base.network, base.file_system,
                 base.workers, base.random} {}

  Runtime& GetRuntime() { return runtime_; }

 private:
  std::unique_ptr<Network> network_;
  Runtime runtime_;
};

}  // namespace waybill
