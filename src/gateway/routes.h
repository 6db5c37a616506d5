// The route table of the HTTP API. docs/openapi.yaml describes the same routes.
#pragma once

#include <span>
#include <string_view>

#include "gateway/endpoints.h"

namespace waybill {

struct Route {
  using NameList = std::span<const std::string_view>;

  std::string_view method;
  std::string_view path;
  // If path ends with a slash, an argument lies between it and path_suffix.
  std::string_view path_suffix;
  proto::KeyRole required_role;
  EndpointResult (*handler)(EndpointCall&);  // Null for a probe, which needs no topology.
  NameList parameter_names;
  NameList media_types;  // Of the request body.

  bool HasArgument() const { return path.ends_with('/'); }
  bool IsRead() const { return method == "GET" || required_role == proto::KEY_ROLE_LIMITED_READ; }
  bool AcceptsMethod(std::string_view name) const {
    return name == method || (method == "GET" && name == "HEAD") ||
           (handler == nullptr && name == "OPTIONS");
  }
};

// The texts borrow from the request's target.
struct RouteMatch {
  std::string_view path;
  std::string_view query;
  std::string_view path_argument;
  std::span<const Route> path_routes;  // One for each method of path.
  const Route* route = nullptr;        // The one for the request's method.
};

std::span<const Route> GetRoutes();
RouteMatch MatchRoute(const ServerRequest& request);

}  // namespace waybill
