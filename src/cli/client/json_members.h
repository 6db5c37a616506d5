// Reads the members of a response without exceptions.
#pragma once

#include <cstdint>
#include <string>

#include "process/output.h"

namespace waybill {

// Return the member key of object, or a default if it is absent or has another type.
uint64_t GetCount(const Json& object, const std::string& key);
const Json& GetArray(const Json& object, const std::string& key);
bool IsTrue(const Json& object, const std::string& key);

// Whether the member key of object is a string.
bool HasString(const Json& object, const std::string& key);

}  // namespace waybill
