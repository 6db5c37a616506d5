#include "gateway/cursor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "event/event_parser.h"
#include "query/timeline_position.h"

namespace waybill {
namespace {

constexpr size_t kHexWordSize = 16;
// Above the size of each kind's prefix, whose letter case matters.
constexpr size_t kMaxPrefixSize = 20;
constexpr char kTokenSeparator = '-';
constexpr char kTieCountSeparator = '_';

// A cursor starts with its kind and its format version.
std::string_view GetTimelinePrefix(bool is_descending) { return is_descending ? "d1" : "a1"; }
std::string_view GetScanPrefix(bool is_descending) { return is_descending ? "r1" : "s1"; }

// Removes prefix and kCount hexadecimal words from the start of text.
template <size_t kCount>
std::optional<std::array<uint64_t, kCount>> ConsumeHexWords(std::string_view& text,
                                                            std::string_view prefix) {
  if (!text.starts_with(prefix)) return std::nullopt;
  text.remove_prefix(prefix.size());
  std::array<uint64_t, kCount> words{};
  for (uint64_t& word : words) {
    const auto value = ParseHex64(text.substr(0, kHexWordSize));
    if (!value) return std::nullopt;
    word = *value;
    text.remove_prefix(kHexWordSize);
  }
  return words;
}

// A cursor ends with its order version, unless that is 0.
std::string FormatOrderVersion(uint64_t version) {
  return version == 0 ? "" : fmt::format("{:016x}", version);
}

std::optional<uint64_t> ParseOrderVersion(std::string_view text) {
  return text.empty() ? 0 : ParseHex64(text);
}

std::string FormatTimeAndTieBreaker(RowView row, Fingerprint tie_breaker) {
  return fmt::format("{:016x}{:016x}{:016x}", uint64_t(row.GetTime()), tie_breaker.high,
                     tie_breaker.low);
}

// Removes the result of FormatTieCount from cursor. A malformed one stays, and gives 0.
uint64_t ConsumeTieCount(std::string_view& cursor) {
  const size_t separator_index = cursor.find(kTieCountSeparator);
  if (separator_index == std::string_view::npos) return 0;
  uint64_t tie_count = 0;
  if (!absl::SimpleAtoi(std::string(cursor.substr(separator_index + 1)), &tie_count)) return 0;
  cursor = cursor.substr(0, separator_index);
  return tie_count;
}

}  // namespace

std::string FormatToken(ClusterId cluster_id, LogIndex index, uint64_t history_id) {
  return history_id == 0 ? fmt::format("{:016x}{:016x}", cluster_id, index)
                         : fmt::format("{:016x}{:016x}{:016x}", cluster_id, index, history_id);
}

StatusOr<proto::LogPosition> ParseToken(std::string_view token, ClusterId cluster_id) {
  std::string_view remaining = token;
  const auto words = ConsumeHexWords<2>(remaining, "");
  const uint64_t history_id = ParseHex64(remaining).value_or(0);
  if (!words || (!remaining.empty() && history_id == 0)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "token {} is malformed; expected the token of a POST /v1/events response",
                     QuoteText(token));
  }
  const auto [token_cluster_id, index] = *words;
  if (token_cluster_id != cluster_id) {
    return MakeError(StatusCode::kInvalidArgument,
                     "token {} belongs to cluster {:016x}, but this is cluster {:016x}",
                     QuoteText(token), token_cluster_id, cluster_id);
  }
  proto::LogPosition position;
  position.set_index(index);
  position.set_history_id(history_id);
  return position;
}

std::string FormatCursorToken(ClusterId cluster_id, LogIndex manifest_version) {
  return kTokenSeparator + FormatToken(cluster_id, manifest_version);
}

StatusOr<LogIndex> ConsumeCursorToken(std::string_view& cursor, ClusterId cluster_id) {
  const size_t separator_index = cursor.find(kTokenSeparator);
  // Without its cluster, the position may mean another one here, and the page repeat events.
  if (separator_index == std::string_view::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cursor {} is not a next_cursor of cluster version 3 or later; start again "
                     "without a cursor",
                     QuoteText(cursor));
  }
  std::string_view token = cursor.substr(separator_index + 1);
  const auto words = ConsumeHexWords<2>(token, "");
  if (!words || !token.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "cursor {} is not a next_cursor",
                     QuoteText(cursor));
  }
  const auto [cursor_cluster_id, version] = *words;
  if (cursor_cluster_id != cluster_id) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cursor {} belongs to cluster {:016x}, but this is cluster {:016x}; start "
                     "again without a cursor",
                     QuoteText(cursor), cursor_cluster_id, cluster_id);
  }
  cursor = cursor.substr(0, separator_index);
  return version;
}

void EmbedHistoryId(uint64_t history_id, std::string& cursor) {
  for (size_t index = kMaxPrefixSize; index < cursor.size(); ++index) {
    if (!absl::ascii_isalpha(cursor[index])) continue;
    if (history_id & 1) cursor[index] = absl::ascii_toupper(cursor[index]);
    history_id >>= 1;
  }
}

uint64_t ExtractHistoryBits(std::string_view cursor) {
  uint64_t bits = 0;
  uint64_t next_bit = 1;
  for (size_t index = kMaxPrefixSize; index < cursor.size() && next_bit << 1 != 0; ++index) {
    if (!absl::ascii_isalpha(cursor[index])) continue;
    if (absl::ascii_isupper(cursor[index])) bits |= next_bit;
    next_bit <<= 1;
  }
  return bits == 0 ? 0 : bits | next_bit;
}

std::string FormatTieCount(uint64_t tie_count) {
  return tie_count == 0 ? "" : fmt::format("{}{}", kTieCountSeparator, tie_count);
}

std::string FormatCursorTies(const CursorTies& ties) {
  if (ties.count == 0) return "";
  return fmt::format("{}{}{:016x}{:016x}", FormatTieCount(ties.count), kTieCountSeparator,
                     uint64_t(ties.max_order_version), ties.digest);
}

void ConsumeCursorTies(std::string_view& cursor, proto::ReturnedTies& ties) {
  const size_t separator_index = cursor.rfind(kTieCountSeparator);
  if (separator_index == std::string_view::npos) return;
  std::string_view position = cursor.substr(0, separator_index);
  std::string_view suffix = cursor.substr(separator_index + 1);
  const uint64_t count = ConsumeTieCount(position);
  const auto words = ConsumeHexWords<2>(suffix, "");
  if (count == 0 || !words || !suffix.empty()) return;
  cursor = position;
  ToProto({count, int64_t((*words)[0]), (*words)[1]}, &ties);
}

std::string FormatTimelineCursor(RowView last_row, uint64_t order_version, bool is_descending,
                                 std::optional<Fingerprint> tie_breaker) {
  if (!tie_breaker) tie_breaker = last_row.ComputeTieBreaker();
  return fmt::format("{}{:016x}{}{}", GetTimelinePrefix(is_descending), last_row.GetHash(),
                     FormatTimeAndTieBreaker(last_row, *tie_breaker),
                     FormatOrderVersion(order_version));
}

StatusOr<proto::TimelineKey> ParseTimelineCursor(std::string_view cursor,
                                                 std::string_view shipment_id, bool is_descending) {
  std::string_view remaining = cursor;
  const auto words = ConsumeHexWords<4>(remaining, GetTimelinePrefix(is_descending));
  const auto order_version = ParseOrderVersion(remaining);
  if (!words || !order_version || (*words)[0] != HashShipmentId(shipment_id)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cursor {} is not a next_cursor of shipment {} with order={}",
                     QuoteText(cursor), QuoteText(shipment_id), is_descending ? "desc" : "asc");
  }
  proto::TimelineKey key;
  ToProto({int64_t((*words)[1]), int64_t(*order_version), {(*words)[2], (*words)[3]}}, &key);
  return key;
}

std::string FormatScanCursor(const ScanKey& last_key, bool is_descending) {
  return fmt::format("{}{:016x}{:016x}{:016x}{:016x}{}", GetScanPrefix(is_descending),
                     uint64_t(last_key.position.time), last_key.position.hash,
                     last_key.tie_breaker.high, last_key.tie_breaker.low,
                     FormatOrderVersion(uint64_t(last_key.order_version)));
}

StatusOr<ScanKey> ParseScanCursor(std::string_view cursor, bool is_descending) {
  std::string_view remaining = cursor;
  const auto words = ConsumeHexWords<4>(remaining, GetScanPrefix(is_descending));
  const auto order_version = ParseOrderVersion(remaining);
  if (!words || !order_version) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cursor {} is not a next_cursor of a query with order={}", QuoteText(cursor),
                     is_descending ? "desc" : "asc");
  }
  const auto [time, hash, tie_breaker_high, tie_breaker_low] = *words;
  return ScanKey{
      {int64_t(time), hash}, int64_t(*order_version), {tie_breaker_high, tie_breaker_low}};
}

bool ExportPosition::Precedes(RowView row) const {
  return std::tuple(HashShipmentId(shipment_id), std::string_view(shipment_id), time_us,
                    tie_breaker) <
         std::tuple(row.GetHash(), row.GetShipmentId(), row.GetTime(), row.ComputeTieBreaker());
}

std::string ExportPosition::MakePrecedingRow() const {
  std::string row;
  AppendRow({.shipment_id = shipment_id, .time_us = std::max(time_us, INT64_MIN + 1) - 1}, row);
  return row;
}

void ExportPosition::FillTimelineOrderRequest(proto::ExportRequest& request) const {
  AppendRow({.shipment_id = shipment_id, .time_us = time_us}, *request.mutable_after_row());
  proto::ExportedTie& tie = *request.mutable_after_tie();
  tie.set_tie_breaker_high(tie_breaker.high);
  tie.set_tie_breaker_low(tie_breaker.low);
  tie.set_tie_count(tie_count);
}

StatusOr<std::string> ComputeExportCursor(std::string_view event_json, std::string_view format) {
  std::string row_bytes;
  RETURN_IF_ERROR(EventParser().ParseEvent(event_json, row_bytes));
  const RowView row(row_bytes.data());
  return fmt::format("{}{}{}", format, FormatTimeAndTieBreaker(row, row.ComputeTieBreaker()),
                     absl::BytesToHexString(std::string(row.GetShipmentId())));
}

StatusOr<ExportPosition> ParseExportCursor(std::string_view cursor) {
  std::string_view hex_id = cursor;
  const bool has_timeline_order = cursor.starts_with(kTimelineOrderFormat);
  const uint64_t tie_count = has_timeline_order ? ConsumeTieCount(hex_id) : 0;
  const auto words =
      ConsumeHexWords<3>(hex_id, has_timeline_order ? kTimelineOrderFormat : kRowOrderFormat);
  if (!words || hex_id.empty() || hex_id.size() % 2 != 0 ||
      hex_id.size() > 2 * kMaxShipmentIdSize ||
      !std::ranges::all_of(hex_id, absl::ascii_isxdigit)) {
    return MakeError(StatusCode::kInvalidArgument, "cursor {} is not an export cursor",
                     QuoteText(cursor));
  }
  return ExportPosition{.shipment_id = absl::HexStringToBytes(std::string(hex_id)),
                        .time_us = int64_t((*words)[0]),
                        .tie_breaker = {(*words)[1], (*words)[2]},
                        .has_timeline_order = has_timeline_order,
                        .tie_count = tie_count};
}

}  // namespace waybill
