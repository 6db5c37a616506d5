#include "gateway/feed_cursor.h"

#include <absl/strings/escaping.h>

#include "common/bytes.h"
#include "common/hash.h"
#include "event/json_text.h"

namespace waybill {
namespace {

constexpr std::string_view kPrefix = "c1";

enum PositionFlag : uint8_t { kHasVersion = 1, kHasWindow = 2, kHasKey = 4, kHasHistoryId = 8 };

// A cursor is sent in a URL, and neighbouring shards have similar widths and versions. So those are
// stored as differences from the previous ones.
struct PreviousValues {
  uint64_t width = 0;
  uint64_t manifest_version = 0;
  uint64_t history_id = 0;
};

uint64_t EncodeZigzag(uint64_t value) { return value << 1 ^ uint64_t(int64_t(value) >> 63); }
uint64_t DecodeZigzag(uint64_t value) { return value >> 1 ^ -(value & 1); }

void AppendDifference(uint64_t value, uint64_t& previous, std::string& bytes) {
  AppendVarint(bytes, EncodeZigzag(value - std::exchange(previous, value)));
}

uint64_t ReadDifference(ByteReader& reader, uint64_t& previous) {
  return previous += DecodeZigzag(reader.ReadVarint());
}

void AppendVersion(const proto::FeedVersion& version, PreviousValues& previous,
                   std::string& bytes) {
  AppendDifference(version.manifest_version(), previous.manifest_version, bytes);
  AppendVarint(bytes, EncodeZigzag(version.commit_version() - version.manifest_version()));
}

void ReadVersion(ByteReader& reader, PreviousValues& previous, proto::FeedVersion& version) {
  version.set_manifest_version(ReadDifference(reader, previous.manifest_version));
  version.set_commit_version(version.manifest_version() + DecodeZigzag(reader.ReadVarint()));
}

void AppendPosition(const proto::FeedPosition& position, PreviousValues& previous,
                    std::string& bytes) {
  const proto::FeedWindow& window = position.window();
  const bool has_history_id = position.history_id() != previous.history_id;
  bytes +=
      char((position.has_version() ? kHasVersion : 0) | (position.has_window() ? kHasWindow : 0) |
           (window.has_after() ? kHasKey : 0) | (has_history_id ? kHasHistoryId : 0));
  AppendDifference(position.hash_range().last() - position.hash_range().first(), previous.width,
                   bytes);
  if (has_history_id) AppendValue(bytes, previous.history_id = position.history_id());
  if (position.has_version()) AppendVersion(position.version(), previous, bytes);
  if (!position.has_window()) return;
  AppendVersion(window.target(), previous, bytes);
  AppendValue(bytes, window.next_hash());
  AppendVarint(bytes, window.remaining_count());
  if (!window.has_after()) return;
  const std::string key = window.after().SerializeAsString();
  AppendVarint(bytes, key.size());
  bytes += key;
}

// Returns false if the position is malformed.
bool ReadPosition(ByteReader& reader, uint64_t first_hash, PreviousValues& previous,
                  proto::FeedPosition& position) {
  const auto flags = reader.ReadValue<uint8_t>();
  const HashRange hash_range{first_hash, first_hash + ReadDifference(reader, previous.width)};
  ToProto(hash_range, position.mutable_hash_range());
  if (flags & kHasHistoryId) previous.history_id = reader.ReadValue<uint64_t>();
  position.set_history_id(previous.history_id);
  if (flags & kHasVersion) ReadVersion(reader, previous, *position.mutable_version());
  if (!(flags & kHasWindow)) return !hash_range.IsEmpty();
  proto::FeedWindow& window = *position.mutable_window();
  ReadVersion(reader, previous, *window.mutable_target());
  window.set_next_hash(reader.ReadValue<uint64_t>());
  window.set_remaining_count(std::min<uint64_t>(reader.ReadVarint(), UINT32_MAX));
  if (flags & kHasKey) {
    const std::string_view key = reader.ReadLengthPrefixed();
    if (!window.mutable_after()->ParseFromArray(key.data(), int(key.size()))) return false;
  }
  return hash_range.Contains(window.next_hash());
}

std::optional<ParsedFeedCursor> DecodeCursor(std::string_view bytes) {
  ByteReader reader(bytes);
  // A cursor that was cut at the end of a position would otherwise skip the later shards.
  const auto checksum = reader.ReadValue<uint32_t>();
  if (reader.HasFailed() || checksum != uint32_t(ComputeChecksum(bytes.substr(sizeof checksum)))) {
    return std::nullopt;
  }
  ParsedFeedCursor parsed{.cluster_id = reader.ReadValue<ClusterId>()};
  parsed.cursor.next_hash = reader.ReadValue<uint64_t>();
  auto first_hash = reader.ReadValue<uint64_t>();
  PreviousValues previous;
  do {
    proto::FeedPosition& position = parsed.cursor.positions.emplace_back();
    if (!ReadPosition(reader, first_hash, previous, position) || reader.HasFailed()) {
      return std::nullopt;
    }
    first_hash = position.hash_range().last() + 1;
  } while (!reader.IsAtEnd() && first_hash != 0);
  if (!reader.IsAtEnd()) return std::nullopt;
  return parsed;
}

}  // namespace

std::string FormatFeedCursor(ClusterId cluster_id, const FeedCursor& cursor) {
  std::string payload;
  AppendValue(payload, cluster_id);
  AppendValue(payload, cursor.next_hash);
  AppendValue(payload, cursor.GetHashRange().first);
  PreviousValues previous;
  for (const proto::FeedPosition& position : cursor.positions) {
    AppendPosition(position, previous, payload);
  }
  std::string bytes;
  AppendValue(bytes, uint32_t(ComputeChecksum(payload)));
  return std::string(kPrefix) + absl::WebSafeBase64Escape(bytes + payload);
}

StatusOr<ParsedFeedCursor> ParseFeedCursor(std::string_view text) {
  std::string bytes;
  if (text.starts_with(kPrefix) &&
      absl::WebSafeBase64Unescape(std::string(text.substr(kPrefix.size())), &bytes)) {
    if (auto parsed = DecodeCursor(bytes)) return *std::move(parsed);
  }
  return MakeError(StatusCode::kInvalidArgument, "cursor {} is not a next_cursor of /v1/changes",
                   QuoteText(text));
}

}  // namespace waybill
