// The endpoints that list, add and drop the indexes on fields.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "gateway/read_request.h"
#include "manifest/settings.h"
#include "query/field_index.h"
#include "query/index_status_method.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kStatusTimeout = 2s;

struct NodeAnswer {
  std::string name;
  proto::IndexStatusResponse status;
};

// field is empty for the shipment directory.
Json RenderIndex(const std::string& field, std::span<const NodeAnswer> answers) {
  proto::IndexStatusResponse::Index total;
  bool is_built = !answers.empty();
  Json errors = Json::array();
  for (const auto& [name, status] : answers) {
    const auto index =
        std::ranges::find(status.indexes(), field, &proto::IndexStatusResponse::Index::field);
    is_built &= index != status.indexes().end() && index->is_built();
    if (index == status.indexes().end()) continue;
    total.set_byte_count(total.byte_count() + index->byte_count());
    total.set_row_count(total.row_count() + index->row_count());
    total.set_indexed_row_count(total.indexed_row_count() + index->indexed_row_count());
    if (!index->error().empty()) errors.push_back(fmt::format("{}: {}", name, index->error()));
  }
  return {{"field", field.empty() ? "shipment_id" : field},
          {"state", is_built ? "ready" : "building"},
          {"indexed_percent",
           total.row_count() == 0 ? 100 : 100 * total.indexed_row_count() / total.row_count()},
          {"bytes", total.byte_count()},
          {"errors", std::move(errors)}};
}

Task<Json> RenderIndexes(EndpointCall& call, proto::Settings settings) {
  const SharedTopology topology = call.router.GetTopology();
  std::vector<std::pair<std::string, Task<StatusOr<proto::IndexStatusResponse>>>> calls;
  for (const proto::Process& process : topology->GetMessage().processes()) {
    if (process.role() != proto::ROLE_NODE) continue;
    calls.emplace_back(process.name(),
                       call.router.CallNode(kIndexStatusMethod, process, {}, kStatusTimeout));
  }
  std::vector<NodeAnswer> answers;
  Json absent_nodes = Json::array();
  for (auto& [name, node_call] : calls) {
    auto response = co_await node_call;
    if (response.ok()) {
      answers.push_back({name, *std::move(response)});
    } else {
      absent_nodes.push_back(name);
    }
  }
  Json indexes = Json::array({RenderIndex("", answers)});
  for (const std::string& field : settings.indexed_fields().names()) {
    indexes.push_back(RenderIndex(field, answers));
  }
  co_return Json{{"indexes", std::move(indexes)}, {"absent_nodes", std::move(absent_nodes)}};
}

EndpointResult ChangeIndexes(EndpointCall& call, bool should_add) {
  CO_RETURN_IF_ERROR(ReadBodyParameters(call, {}));
  const std::string* const field = call.parameters.FindValue("field");
  if (field == nullptr) {
    co_return absl::InvalidArgumentError(
        R"("field" is missing; expected a name such as order_number)");
  }
  CO_RETURN_IF_ERROR(CheckIndexedField(*field));
  CO_RETURN_IF_ERROR(call.router.GetTopology()->CheckFeature(kFieldIndexFeature));
  CO_ASSIGN_OR_RETURN(proto::Settings settings, co_await SendSettings(call, {}));
  const auto& names = settings.indexed_fields().names();
  const bool is_changed = should_add != (std::ranges::count(names, *field) > 0);
  if (is_changed) {
    proto::Settings changes;
    changes.set_revision(settings.revision());
    proto::IndexedFields& fields = *changes.mutable_indexed_fields();
    for (const std::string& name : names) {
      if (name != *field) fields.add_names(name);
    }
    if (should_add) fields.add_names(*field);
    CO_RETURN_IF_ERROR(CheckSettings(changes));
    const StatusOr<proto::Settings> changed = co_await SendSettings(call, std::move(changes));
    // The values are valid, so only a concurrent change is refused.
    if (absl::IsInvalidArgument(changed.status())) {
      co_return absl::UnavailableError(changed.status().message());
    }
    CO_ASSIGN_OR_RETURN(settings, changed);
  }
  Json body = co_await RenderIndexes(call, std::move(settings));
  body["changed"] = is_changed;
  co_return MakeJsonResponse(body);
}

}  // namespace

EndpointResult ListIndexes(EndpointCall& call) {
  CO_ASSIGN_OR_RETURN(proto::Settings settings, co_await SendSettings(call, {}));
  co_return MakeJsonResponse(co_await RenderIndexes(call, std::move(settings)));
}

EndpointResult AddIndex(EndpointCall& call) { return ChangeIndexes(call, /*should_add=*/true); }

EndpointResult DropIndex(EndpointCall& call) { return ChangeIndexes(call, /*should_add=*/false); }

}  // namespace waybill
