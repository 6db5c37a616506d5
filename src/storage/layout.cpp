#include "storage/layout.h"

namespace waybill {
namespace {

constexpr std::string_view kPartSuffix = ".part";
constexpr std::string_view kSegmentSuffix = ".segment";

constexpr std::string_view kRelocatedSuffix = ".relocated";

}  // namespace

std::string JoinPath(std::string_view directory, std::string_view name) {
  return fmt::format("{}/{}", directory, name);
}

std::optional<std::string_view> RemoveSuffix(std::string_view name, std::string_view suffix) {
  if (!name.ends_with(suffix)) return std::nullopt;
  return name.substr(0, name.size() - suffix.size());
}

std::string FormatPartFileName(PartId id) { return fmt::format("{}{}", id, kPartSuffix); }

std::string FormatRelocatedPartFileName(PartId id) {
  return FormatPartFileName(id).append(kRelocatedSuffix);
}

std::optional<PartId> ParseAnyPartFileName(std::string_view name) {
  return ParsePartFileName(RemoveSuffix(name, kRelocatedSuffix).value_or(name));
}

std::optional<PartId> ParsePartFileName(std::string_view name) {
  const auto id = ParsePartId(RemoveSuffix(name, kPartSuffix).value_or(""));
  return id && FormatPartFileName(*id) == name ? id : std::nullopt;
}

std::string FormatSegmentFileName(uint64_t generation) {
  return fmt::format("{:016x}{}", generation, kSegmentSuffix);
}

std::optional<uint64_t> ParseSegmentFileName(std::string_view name) {
  const auto generation = ParseHex64(RemoveSuffix(name, kSegmentSuffix).value_or(""));
  return generation && FormatSegmentFileName(*generation) == name ? generation : std::nullopt;
}

}  // namespace waybill
