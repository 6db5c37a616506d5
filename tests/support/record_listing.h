#pragma once

#include <string>
#include <vector>

#include "event/event_limits.h"
#include "event/record_reader.h"

namespace waybill {

// Gives input to a RecordReader in pieces. Returns "POSITION: TEXT" for each record, or "POSITION:
// SIZE bytes" for one without text, and then the message of any error.
inline std::vector<std::string> ListRecords(std::string_view input,
                                            std::optional<BatchFormat> format,
                                            size_t piece_size = kMaxBatchSize) {
  RecordReader reader(format, std::nullopt, kMaxZstdWindowSize);
  std::vector<std::string> listing;
  std::string_view piece = input.substr(0, 0);
  for (Record record;;) {
    const StatusOr<bool> has_record = reader.ReadRecord(record);
    if (!has_record.ok()) listing.emplace_back(GetMessage(has_record.status()));
    if (!has_record.ok() || (!*has_record && reader.IsAtEnd())) return listing;
    if (*has_record) {
      listing.push_back(
          record.position.FormatText() + ": " +
          (record.text.empty() ? fmt::format("{} bytes", record.size) : std::string(record.text)));
    } else if (!reader.DecodeInput(piece, piece.end() == input.end())) {
      piece = input.substr(piece.data() - input.data(), piece.size() + piece_size);
    }
  }
}

}  // namespace waybill
