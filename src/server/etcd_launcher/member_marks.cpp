#include "server/etcd_launcher/member_marks.h"

#include <fmt/format.h>

#include <optional>

#include "common/ids.h"

namespace waybill {
namespace {

constexpr std::string_view kMarkPrefix = "waybill/v1/member/";
constexpr std::string_view kExcludedPrefix = "waybill/v1/member/excluded/";
constexpr std::string_view kRejoiningPrefix = "waybill/v1/member/rejoining/";
constexpr size_t kHexWordSize = 16;

RaftPosition ParseRaftPosition(std::string_view value) {
  if (value.size() != 2 * kHexWordSize) return {};
  return {ParseHex64(value.substr(0, kHexWordSize)).value_or(0),
          ParseHex64(value.substr(kHexWordSize)).value_or(0)};
}

}  // namespace

std::string MakeExcludedMemberValue(RaftPosition position) {
  return fmt::format("{:016x}{:016x}", position.term, position.index);
}

std::string MakeExcludedMemberKey(uint64_t member_id) {
  return fmt::format("{}{:016x}", kExcludedPrefix, member_id);
}

std::string MakeRejoiningMemberKey(std::string_view peer_url) {
  return fmt::format("{}{}", kRejoiningPrefix, peer_url);
}

Task<StatusOr<MemberMarks>> ReadMemberMarks(EtcdAdmin& admin, std::string endpoint) {
  CO_ASSIGN_OR_RETURN(const etcd::RangeResponse response,
                      co_await admin.ReadPrefix(std::move(endpoint), std::string(kMarkPrefix)));
  MemberMarks marks{.revision = response.header().revision()};
  for (const etcd::KeyValue& entry : response.entries()) {
    const std::string_view key = entry.key();
    if (key.starts_with(kRejoiningPrefix)) {
      marks.rejoining_urls.emplace(key.substr(kRejoiningPrefix.size()));
    } else if (key.starts_with(kExcludedPrefix)) {
      const std::optional<uint64_t> id = ParseHex64(key.substr(kExcludedPrefix.size()));
      if (id) marks.excluded_members[*id] = ParseRaftPosition(entry.value());
    }
  }
  co_return marks;
}

}  // namespace waybill
