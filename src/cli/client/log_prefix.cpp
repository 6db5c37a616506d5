#include "cli/client/log_prefix.h"

#include <isa-l/crc64.h>

#include <algorithm>

#include "common/hash.h"

namespace waybill {
namespace {

std::string_view GetSuffix(std::string_view bytes, uint64_t max_size) {
  return bytes.substr(bytes.size() - std::min<uint64_t>(bytes.size(), max_size));
}

}  // namespace

bool LogPrefix::Matches(const LogPrefix& other) const {
  if (size != other.size) return false;
  return size == 0 || (head_hash == other.head_hash && tail_hash == other.tail_hash &&
                       (!checksum || !other.checksum || checksum == other.checksum));
}

bool LogPrefix::MatchesHead(std::string_view head) const {
  const size_t head_size = std::min(size, kHeadSize);
  return size == 0 ||
         (head.size() >= head_size && ComputeChecksum(head.substr(0, head_size)) == head_hash);
}

LogPrefix MakeLogPrefix(uint64_t size, std::string_view head, std::string_view tail) {
  if (size == 0) return {};
  return {size, ComputeChecksum(head.substr(0, std::min(size, LogPrefix::kHeadSize))),
          ComputeChecksum(GetSuffix(tail, std::min(size, LogPrefix::kTailSize)))};
}

void PrefixBuilder::AppendBytes(std::string_view bytes) {
  size += bytes.size();
  head += bytes.substr(0, LogPrefix::kHeadSize - head.size());
  tail += GetSuffix(bytes, LogPrefix::kTailSize);
  tail.erase(0, tail.size() - std::min(tail.size(), LogPrefix::kTailSize));
  // Unlike XXH3, a CRC continues from its value alone, which is all that a checkpoint has.
  checksum =
      crc64_ecma_refl(checksum, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

LogPrefix PrefixBuilder::ComputePrefix() const {
  LogPrefix prefix = MakeLogPrefix(size, head, tail);
  if (size > 0) prefix.checksum = checksum;
  return prefix;
}

}  // namespace waybill
