// The members "where" and "fields" of an API key.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "event/json_reader.h"
#include "proto/api_keys.pb.h"

namespace waybill {

// Reads the member name, which is one of the two, and makes key a limited one. Its role must still
// be passed to LimitKeyRole.
Status ReadKeyLimit(JsonReader& reader, std::string_view name, JsonValue& value,
                    proto::ApiKey& key);
// Gives a key with a limit its role and its cursor secret. Fails unless its role is read.
Status LimitKeyRole(proto::ApiKey& key);

// Adds the members that key has to object.
void RenderKeyLimit(const proto::ApiKey& key, nlohmann::ordered_json& object);

}  // namespace waybill
