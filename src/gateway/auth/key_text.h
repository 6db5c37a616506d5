// The text of an API key. It never appears in an error.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "manifest/api_keys.h"

namespace waybill {

inline constexpr std::string_view kKeyPrefix = "wbk_";
inline constexpr std::string_view kKeyTextDescription = "wbk_ and 64 hexadecimal digits";

struct KeyDigest {
  std::string_view GetBytes() const { return {bytes.data(), bytes.size()}; }

  std::array<char, kKeyDigestSize> bytes;
};

// Draws 256 bits from the system's cryptographic generator; Runtime::random is predictable.
std::string GenerateKeyText();
bool IsKeyText(std::string_view text);
KeyDigest ComputeKeyDigest(std::string_view text);

// Returns what the cluster stores for the key with this text.
proto::ApiKey MakeApiKey(std::string_view text, proto::KeyRole role, std::string name);

}  // namespace waybill
