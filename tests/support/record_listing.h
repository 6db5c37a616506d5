#pragma once

#include <string>
#include <vector>

#include "event/event_limits.h"
#include "event/input/record_reader.h"

namespace waybill {

// Gives input to a RecordReader in chunks. Returns "POSITION: TEXT" for each record, or "POSITION:
// SIZE bytes" for one without text, and then the message of any error.
inline std::vector<std::string> ListRecords(std::string_view input,
                                            std::optional<BatchFormat> format,
                                            size_t chunk_size = kMaxBatchSize) {
  RecordReader reader(format, std::nullopt, kMaxZstdWindowSize);
  std::vector<std::string> listing;
  std::string_view chunk = input.substr(0, 0);
  for (Record record;;) {
    const StatusOr<bool> has_record = reader.ReadRecord(record);
    if (!has_record.ok()) listing.emplace_back(GetMessage(has_record.status()));
    if (!has_record.ok() || (!*has_record && reader.IsAtEnd())) return listing;
    if (*has_record) {
      listing.push_back(
          record.position.FormatText() + ": " +
          (record.text.empty() ? fmt::format("{} bytes", record.size) : std::string(record.text)));
    } else if (!reader.DecodeInput(chunk, chunk.end() == input.end())) {
      chunk = input.substr(chunk.data() - input.data(), chunk.size() + chunk_size);
    }
  }
}

}  // namespace waybill
