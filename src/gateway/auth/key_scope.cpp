#include "gateway/auth/key_scope.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>

#include "event/event_renderer.h"
#include "event/json_text.h"
#include "manifest/api_keys.h"

namespace waybill {
namespace {

// A sealed cursor is a nonce, the AES-128-GCM ciphertext, and its tag.
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;
// Above the size of any cursor, whose digit counts the padding hides.
constexpr size_t kPaddedCursorSize = 192;

enum class Direction : uint8_t { kOpen, kSeal };

// Transforms the middle of bytes in place, and writes or verifies the tag.
bool ApplyCipher(Direction direction, std::string_view secret, std::string_view context,
                 std::string& bytes) {
  if (secret.size() != kCursorSecretSize || bytes.size() < kNonceSize + kTagSize) return false;
  const auto cast_bytes = [](std::string_view text) {
    return reinterpret_cast<const unsigned char*>(text.data());
  };
  auto* const text = reinterpret_cast<unsigned char*>(bytes.data()) + kNonceSize;
  const auto text_size = int(bytes.size() - kNonceSize - kTagSize);
  unsigned char* const tag = text + text_size;
  const bool is_sealing = direction == Direction::kSeal;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owner.get();
  int size = 0;
  return cipher != nullptr &&
         EVP_CipherInit_ex(cipher, EVP_aes_128_gcm(), nullptr, cast_bytes(secret),
                           cast_bytes(bytes), is_sealing) == 1 &&
         EVP_CipherUpdate(cipher, nullptr, &size, cast_bytes(context), int(context.size())) == 1 &&
         EVP_CipherUpdate(cipher, text, &size, text, text_size) == 1 &&
         (is_sealing || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_SET_TAG, kTagSize, tag) == 1) &&
         EVP_CipherFinal_ex(cipher, tag, &size) == 1 &&
         (!is_sealing || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, kTagSize, tag) == 1);
}

}  // namespace

KeyScope::KeyScope(std::shared_ptr<const proto::ApiKey> key) {
  if (key == nullptr || key->role() != proto::KEY_ROLE_LIMITED_READ) return;
  key_ = std::move(key);
  projection_ = FieldProjection::Create(GetVisibleFields());
}

const FieldProjection::FieldNames& KeyScope::GetVisibleFields() const {
  return (IsLimited() ? key_->limit() : proto::KeyLimit::default_instance()).fields();
}

void KeyScope::RestrictRead(proto::ReadOptions& options) const {
  if (IsLimited()) options.set_key_conditions(key_->limit().conditions());
}

Status KeyScope::CheckFieldName(std::string_view name) const {
  if (!projection_ || projection_->IsNameVisible(name)) return OkStatus();
  return MakeError(StatusCode::kPermissionDenied,
                   "this API key cannot read the field {}; it has shipment_id, event_time, {}",
                   QuoteText(name), fmt::join(key_->limit().fields(), ", "));
}

RowView KeyScope::ProjectRow(RowView row, std::string& buffer) const {
  return projection_ ? projection_->ProjectRow(row, buffer) : row;
}

void KeyScope::AppendEvent(RowView row, std::string& json) const {
  std::string buffer;
  AppendEventJson(ProjectRow(row, buffer), json);
}

std::string KeyScope::SealCursor(std::string cursor, std::string_view context) const {
  if (!IsLimited()) return cursor;
  cursor.resize(std::max(cursor.size(), kPaddedCursorSize));
  std::string bytes = std::string(kNonceSize, '\0') + cursor + std::string(kTagSize, '\0');
  WAYBILL_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), kNonceSize) == 1);
  WAYBILL_CHECK(ApplyCipher(Direction::kSeal, key_->limit().cursor_secret(), context, bytes));
  return absl::WebSafeBase64Escape(bytes);
}

Status KeyScope::OpenCursor(std::string_view context, Parameters& parameters) const {
  const std::string* const cursor = IsLimited() ? parameters.FindValue("cursor") : nullptr;
  if (cursor == nullptr) return OkStatus();
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(*cursor, &bytes) ||
      !ApplyCipher(Direction::kOpen, key_->limit().cursor_secret(), context, bytes)) {
    return absl::InvalidArgumentError(
        "the cursor is not a next_cursor of this read with this API key; start again without a "
        "cursor");
  }
  const std::string text = bytes.substr(kNonceSize, bytes.size() - kNonceSize - kTagSize);
  parameters.ReplaceValue("cursor", text.substr(0, text.find('\0')));
  return OkStatus();
}

Status KeyScope::RedactError(Status error) const {
  if (!IsLimited() || absl::IsInvalidArgument(error) || absl::IsOutOfRange(error)) {
    return error;
  }
  return {error.code(), "the read has failed; a key with \"where\" or \"fields\" gets no details"};
}

}  // namespace waybill
