#include "gateway/auth/key_text.h"

#include <absl/strings/ascii.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <algorithm>

namespace waybill {
namespace {

// Lets a secret scanner recognize a key.
constexpr size_t kEntropyByteCount = 32;

}  // namespace

std::string GenerateKeyText() {
  std::array<uint8_t, kEntropyByteCount> entropy{};
  WAYBILL_CHECK(getentropy(entropy.data(), entropy.size()) == 0);
  return fmt::format("{}{:02x}", kKeyPrefix, fmt::join(entropy, ""));
}

bool IsKeyText(std::string_view text) {
  return text.size() == kKeyPrefix.size() + 2 * kEntropyByteCount && text.starts_with(kKeyPrefix) &&
         std::ranges::all_of(text.substr(kKeyPrefix.size()), absl::ascii_isxdigit);
}

// Unlike SHA256(), these calls take no lock and allocate nothing; see journal/api-keys.md.
KeyDigest ComputeKeyDigest(std::string_view text) {
  KeyDigest digest;
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, text.data(), text.size());
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.bytes.data()), &context);
  return digest;
}

proto::ApiKey MakeApiKey(std::string_view text, proto::KeyRole role, std::string name) {
  proto::ApiKey key;
  key.mutable_digest()->assign(ComputeKeyDigest(text).GetBytes());
  key.set_role(role);
  key.set_name(std::move(name));
  return key;
}

}  // namespace waybill
