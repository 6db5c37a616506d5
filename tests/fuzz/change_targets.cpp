// The rows of erasures, and the cursors and pages of the change feed.
#include <absl/strings/escaping.h>

#include "common/bytes.h"
#include "common/hash.h"
#include "event/erasure.h"
#include "fuzz/fuzz_target.h"
#include "gateway/feed_cursor.h"
#include "gateway/json/change_json.h"
#include "manifest/manifest.h"

namespace waybill {
namespace {

bool FuzzErasureRow(std::string_view input) {
  const auto rows = ParseRows(input);
  if (!rows.ok() || rows->empty()) return false;
  const std::optional<Erasure> erasure = ParseErasureRow(rows->front());
  if (!erasure) return false;
  std::string row;
  AppendErasureRow(*erasure, row);
  WAYBILL_CHECK(ParseErasureRow(RowView(row.data())) == erasure);
  return true;
}

std::vector<std::string> MakeErasureRowSeeds() {
  std::string row;
  AppendErasureRow({.shipment_id = "S1", .time_range = {.last = 7}}, row);
  return {row, MakeRetractionRows(MakeSampleRows(1))};
}

constexpr std::string_view kCursorPrefix = "c1";

// input lacks the checksum. The positions of a valid cursor have adjacent hash ranges.
bool FuzzFeedCursor(std::string_view input) {
  std::string bytes;
  AppendValue(bytes, uint32_t(ComputeChecksum(input)));
  bytes += input;
  const auto parsed =
      ParseFeedCursor(std::string(kCursorPrefix) + absl::WebSafeBase64Escape(bytes));
  if (!parsed.ok()) return false;
  uint64_t next_hash = parsed->cursor.GetHashRange().first;
  for (const proto::FeedPosition& position : parsed->cursor.positions) {
    const HashRange hash_range = FromProto(position.hash_range());
    WAYBILL_CHECK(hash_range.first == next_hash && !hash_range.IsEmpty());
    next_hash = hash_range.last + 1;
  }
  const std::string text = FormatFeedCursor(parsed->cluster_id, parsed->cursor);
  WAYBILL_CHECK(FormatFeedCursor(parsed->cluster_id, ParseFeedCursor(text).value().cursor) == text);
  return true;
}

std::vector<std::string> MakeFeedCursorSeeds() {
  FeedCursor cursor = FeedCursor::MakeOldest({0, 99});
  proto::FeedPosition& position = cursor.positions.emplace_back();
  ToProto(HashRange{100, 999}, position.mutable_hash_range());
  position.mutable_version()->set_manifest_version(GetFirstIndex(1));
  position.mutable_window()->set_next_hash(500);
  position.mutable_window()->mutable_after()->mutable_returned_ties()->set_count(1);
  position.set_history_id(7);
  const std::string text = FormatFeedCursor(kFuzzClusterId, cursor).substr(kCursorPrefix.size());
  std::string bytes;
  WAYBILL_CHECK(absl::WebSafeBase64Unescape(text, &bytes));
  return {bytes.substr(sizeof(uint32_t))};
}

std::string RenderChangePage(const ParsedChanges& changes) {
  std::string json = R"({"changes":[)";
  for (size_t index = 0; const RowView row : SplitRows(changes.rows)) {
    if (index > 0) json += ',';
    AppendChangeJson(row, changes.order_versions.at(index++), json);
  }
  return json + "]}";
}

bool FuzzChangePage(std::string_view input) {
  const auto changes = ParseChangePage(input, kNoCutoff);
  if (!changes.ok()) return false;
  const ParsedChanges copy = ParseChangePage(RenderChangePage(*changes), kNoCutoff).value();
  WAYBILL_CHECK(copy.rows == changes->rows && copy.order_versions == changes->order_versions);
  return true;
}

std::vector<std::string> MakeChangePageSeeds() {
  const std::string event_row = MakeSampleRows(1);
  std::string rows = event_row + MakeRetractionRows(event_row);
  AppendErasureRow(Erasure::MakeReorder(RowView(event_row.data()), 3), rows);
  AppendErasureRow({.shipment_id = "S1", .time_range = {1, 7}}, rows);
  return {RenderChangePage({rows, std::vector<uint64_t>(SplitRows(rows).size(), 5)})};
}

}  // namespace

std::vector<FuzzTarget> ListChangeTargets() {
  return {{"erasure_row", FuzzErasureRow, MakeErasureRowSeeds},
          {"change_page", FuzzChangePage, MakeChangePageSeeds},
          {"feed_cursor", FuzzFeedCursor, MakeFeedCursorSeeds}};
}

}  // namespace waybill
