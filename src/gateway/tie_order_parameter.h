#pragma once

#include "gateway/endpoints.h"
#include "part/row_order.h"
#include "proto/ties.pb.h"
#include "router/routing.h"

namespace waybill {

// Reads the parameter "tie_order" of a restore.
inline StatusOr<proto::TieOrder> GetTieOrder(const EndpointCall& call) {
  if (call.parameters.FindValue("tie_order") == nullptr) return proto::TIE_ORDER_UNSPECIFIED;
  ASSIGN_OR_RETURN(const size_t index,
                   call.parameters.GetChoice("tie_order", {"restored-first", "stored-first"}));
  RETURN_IF_ERROR(CheckTopology(call.router.GetTopology()));
  RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kOrderStampFeature));
  return index == 0 ? proto::TIE_ORDER_RESTORED_FIRST : proto::TIE_ORDER_STORED_FIRST;
}

}  // namespace waybill
