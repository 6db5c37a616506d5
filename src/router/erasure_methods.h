#pragma once

#include "proto/changes.pb.h"
#include "rpc/methods.h"

namespace waybill {

inline constexpr Method<proto::FindErasedRowsRequest, proto::FindErasedRowsResponse>
    kFindErasedRowsMethod{.id = 881, .request_class = RequestClass::kBulk};
inline constexpr Method<proto::PurgeErasedRowsRequest, proto::PurgeErasedRowsResponse>
    kPurgeErasedRowsMethod{882};

}  // namespace waybill
