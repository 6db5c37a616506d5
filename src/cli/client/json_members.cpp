#include "cli/client/json_members.h"

#include <nlohmann/json.hpp>

namespace waybill {

uint64_t GetCount(const Json& object, const std::string& key) {
  const auto member = object.find(key);
  return member != object.end() && member->is_number_unsigned() ? member->get<uint64_t>() : 0;
}

const Json& GetArray(const Json& object, const std::string& key) {
  static const Json kEmptyArray = Json::array();
  const auto member = object.find(key);
  return member != object.end() && member->is_array() ? *member : kEmptyArray;
}

bool IsTrue(const Json& object, const std::string& key) {
  const auto member = object.find(key);
  return member != object.end() && *member == true;
}

bool HasString(const Json& object, const std::string& key) {
  const auto member = object.find(key);
  return member != object.end() && member->is_string();
}

}  // namespace waybill
