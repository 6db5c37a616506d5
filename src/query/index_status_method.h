#pragma once

#include "proto/index.pb.h"
#include "rpc/methods.h"

namespace waybill {

// Served by nodes, from release 4 on.
inline constexpr Method<proto::IndexStatusRequest, proto::IndexStatusResponse> kIndexStatusMethod{
    841};

}  // namespace waybill
