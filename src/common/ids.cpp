#include "common/ids.h"

#include "common/integer_text.h"

namespace waybill {

std::string FormatPartId(PartId id) {
  return fmt::format("{:016x}-{:016x}", id.incarnation, id.serial);
}

std::optional<PartId> ParsePartId(std::string_view text) {
  if (text.size() != 33 || text[16] != '-') return std::nullopt;
  const auto incarnation = ParseHex64(text.substr(0, 16));
  const auto serial = ParseHex64(text.substr(17));
  if (!incarnation || !serial) return std::nullopt;
  return PartId{*incarnation, *serial};
}

std::optional<uint64_t> ParseHex64(std::string_view text) {
  return text.size() == 16 ? ParseInteger<uint64_t>(text, 16) : std::nullopt;
}

}  // namespace waybill
