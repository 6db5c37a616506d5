#pragma once

#include "proto/last_inserts.pb.h"
#include "rpc/methods.h"

namespace waybill {

// Served by coordinators, from release 4 on, with or without a log.
inline constexpr Method<proto::GetLastInsertsRequest, proto::LastInserts> kGetLastInsertsMethod{
    840, true};

}  // namespace waybill
