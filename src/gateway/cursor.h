// Write tokens and cursors: the URL-safe positions that clients send back.
#pragma once

#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/version.h"
#include "event/row.h"
#include "proto/node.pb.h"
#include "query/scan_order.h"

namespace waybill {

// Tokens of one cluster sort as strings in the order of their log indexes.
// history_id is that of the record at index, or 0 for a token without one.
std::string FormatToken(ClusterId cluster_id, LogIndex index, uint64_t history_id = 0);
// Fails if another cluster issued token.
StatusOr<proto::LogPosition> ParseToken(std::string_view token, ClusterId cluster_id);

// The cursor of a timeline or a scan is a position, followed by the token of the page's manifest
// version. Returns that suffix.
std::string FormatCursorToken(ClusterId cluster_id, LogIndex manifest_version);
// Removes the suffix from cursor, and returns its version. Fails without a suffix, and if another
// cluster issued it, since a restore changes the positions of equal times.
StatusOr<LogIndex> ConsumeCursorToken(std::string_view& cursor, ClusterId cluster_id);
// Earlier releases refuse a further word, but ignore the case of hexadecimal digits. So each letter
// of a whole cursor carries one bit of the history id (journal/cursor-history.md).
void EmbedHistoryId(uint64_t history_id, std::string& cursor);
// Returns the low bits of that id, below a further bit that is set, or 0 if cursor has none.
uint64_t ExtractHistoryBits(std::string_view cursor);

// Returns the suffix of an export cursor, which is empty for a tie_count of 0.
std::string FormatTieCount(uint64_t tie_count);

// From cluster version 4, this suffix follows the position in a timeline's or a scan's cursor. It
// is empty if ties.count is 0.
std::string FormatCursorTies(const CursorTies& ties);
// Moves that suffix from cursor to ties. A malformed one stays.
void ConsumeCursorTies(std::string_view& cursor, proto::ReturnedTies& ties);

// Returns the cursor for the rows that follow last_row in its shipment's timeline.
// A row without its hidden fields needs the tie breaker of the whole one.
std::string FormatTimelineCursor(RowView last_row, uint64_t order_version, bool is_descending,
                                 std::optional<Fingerprint> tie_breaker = std::nullopt);
// Fails if cursor belongs to another shipment or order.
StatusOr<proto::TimelineKey> ParseTimelineCursor(std::string_view cursor,
                                                 std::string_view shipment_id, bool is_descending);

// Returns the cursor for the rows that follow last_key in a filtered scan.
std::string FormatScanCursor(const ScanKey& last_key, bool is_descending);
// Fails if cursor belongs to another order.
StatusOr<ScanKey> ParseScanCursor(std::string_view cursor, bool is_descending);

// The formats for equal times in row order, and in the timeline's order.
inline constexpr std::string_view kRowOrderFormat = "e1";
inline constexpr std::string_view kTimelineOrderFormat = "e2";

// The last row that an export has returned.
struct ExportPosition {
  std::string shipment_id;
  int64_t time_us = 0;
  Fingerprint tie_breaker;
  bool has_timeline_order = false;
  uint64_t tie_count = 0;  // As in proto::ExportedTie.

  // Whether row follows this position in row order.
  bool Precedes(RowView row) const;
  // Returns a row that sorts shortly before this position, for ExportRequest::after_row.
  std::string MakePrecedingRow() const;
  // Makes request, which has the timeline's order, start after this position.
  void FillTimelineOrderRequest(proto::ExportRequest& request) const;
};

// Returns the cursor that resumes an export after event_json, the last complete line received.
StatusOr<std::string> ComputeExportCursor(std::string_view event_json,
                                          std::string_view format = kRowOrderFormat);
StatusOr<ExportPosition> ParseExportCursor(std::string_view cursor);

}  // namespace waybill
