#include "gateway/json/key_json.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "event/timestamp.h"
#include "gateway/auth/key_limit.h"
#include "manifest/api_keys.h"
#include "manifest/key_buckets.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

Json RenderKey(const proto::ApiKey& key) {
  Json object = {{"id", FormatKeyId(GetKeyId(key.digest()))},
                 {"role", GetKeyRoleName(key.role())},
                 {"name", key.name()},
                 {"creation_time", FormatTimestamp(key.creation_time_us())}};
  RenderKeyLimit(key, object);
  return object;
}

Json RenderKeyList(const proto::KeySet& key_set) {
  std::vector<proto::ApiKey> keys = ListBucketKeys(key_set);
  keys.insert(keys.end(), key_set.keys().begin(), key_set.keys().end());
  std::ranges::stable_sort(keys, {}, &proto::ApiKey::creation_time_us);
  Json list = Json::array();
  for (const proto::ApiKey& key : keys) list.push_back(RenderKey(key));
  return {{"keys", std::move(list)}};
}

}  // namespace

StatusOr<uint64_t> ParseKeyId(std::string_view text) {
  if (const std::optional<uint64_t> id = ParseHex64(text)) return *id;
  return absl::InvalidArgumentError("a key's id is 16 hexadecimal digits; see `waybill keys list`");
}

Json RenderKeyResponse(const proto::UpdateKeysRequest& request,
                       const proto::UpdateKeysResponse& response) {
  const proto::KeyChange& change = request.change();
  Json document;
  if (change.has_added()) {
    // The stored key has the creation time, unless another request has revoked it already.
    const auto stored = FindKey(response.keys(), change.added().digest());
    document = RenderKey(stored != nullptr ? *stored : change.added());
  } else if (change.has_revoked_id()) {
    document = {{"id", FormatKeyId(change.revoked_id())}};
  } else {
    document = RenderKeyList(response.keys());
  }
  document["unconfirmed_nodes"] = response.unconfirmed_node_names();
  return document;
}

}  // namespace waybill
