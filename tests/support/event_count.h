// The aggregate query that counts events, from the side of a client and of a fake replica.
#pragma once

#include <nlohmann/json.hpp>

#include "router/router.h"

namespace waybill {

inline Task<StatusOr<uint64_t>> CountEvents(Router& router, proto::ReadOptions options) {
  proto::AggregateRequest request;
  *request.mutable_options() = std::move(options);
  request.mutable_grouping()->add_aggregates();
  CO_ASSIGN_OR_RETURN(const std::string body, co_await router.GetQueryRouter().ComputeAggregates(
                                                  std::move(request), kDefaultQueryTimeout));
  co_return nlohmann::json::parse(body).at("rows").at(0).at("count").get<uint64_t>();
}

inline proto::AggregateResponse MakeCountResponse(uint64_t event_count) {
  proto::Group group;
  group.add_aggregates()->set_value_count(event_count);
  proto::AggregateResponse response;
  AppendVarint(*response.mutable_groups(), group.ByteSizeLong());
  group.AppendToString(response.mutable_groups());
  return response;
}

}  // namespace waybill
