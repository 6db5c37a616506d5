#include "fuzz/fuzz_target.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "event/input/batch_parser.h"

namespace waybill {
namespace {

constexpr absl::string_view kChunkDelimiter = "\xfe--\xfd";

}  // namespace

uint8_t ConsumeModeByte(std::string_view& input) {
  ByteReader reader(input);
  const auto mode = reader.ReadValue<uint8_t>();
  input = reader.GetRemaining();
  return mode;
}

std::string JoinChunks(const std::vector<std::string>& chunks) {
  return fmt::to_string(fmt::join(chunks, std::string(kChunkDelimiter)));
}

std::vector<std::string> SplitChunks(std::string_view input) {
  return absl::StrSplit(absl::string_view(input.data(), input.size()), kChunkDelimiter);
}

std::string MakeSampleLines(size_t event_count) {
  constexpr std::array kOtherMembers = {
      R"("event_time":"2026-03-05T13:18:00.25+01:00","status":"delivered","weight_kg":2.5e-1)",
      R"("event_time":1772716680000,"event_id":"e","carrier":"c","customer_id":"u","status":null)",
      R"("event_time":"2026-03-07T00:00:00Z","facility":"f","city":"Z\u00fcrich","country":"CH",)"
      R"("description":"\"\n\ud83d\udce6","latitude":-0.0,"longitude":8)",
      R"("event_time":"1999-12-31T23:59:59Z","z":{"b":[1.50,-1E+30,true,null,"\t"],"a":{}},"y":0)"};
  std::string lines;
  for (size_t index = 0; index < event_count; ++index) {
    lines += fmt::format("{{\"shipment_id\":\"S{}\",{}}}\n", index / 3,
                         kOtherMembers[index % kOtherMembers.size()]);
  }
  return lines;
}

std::string MakeSampleRows(size_t event_count) {
  return ParseBatch(MakeSampleLines(event_count)).value().rows;
}

std::vector<RowView> SortDistinctRows(std::vector<RowView> rows) {
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  return rows;
}

}  // namespace waybill
