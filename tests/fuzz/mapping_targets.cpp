// A mapping, and the input that it converts.
#include "cli/client/batch_mapper.h"
#include "event/input/batch_parser.h"
#include "fuzz/fuzz_target.h"

namespace waybill {
namespace {

// As BatchReader, without a file.
InputBatch ReadPayloads(std::string_view text, const InputDialect& dialect) {
  RecordReader reader(std::nullopt, ContentEncoding::kIdentity, /*max_window_size=*/0);
  dialect.ConfigureReader(reader);
  InputBatch batch;
  for (Record record;;) {
    const StatusOr<bool> has_record = reader.ReadRecord(record);
    if (!has_record.ok() || (!*has_record && reader.IsAtEnd())) return batch;
    if (!*has_record) {
      reader.DecodeInput(text, /*is_last=*/true);
      continue;
    }
    if (batch.body.empty() && reader.HasCsvHeader()) {
      batch.format = BatchFormat::kCsv;
      batch.body = reader.GetCsvHeader().FormatLines();
    }
    batch.AppendLine(record.text, {.line = record.position.line});
  }
}

// A node must find exactly the events that the mapper has counted, or offsets would pass others.
bool FuzzMapping(std::string_view input) {
  const std::vector<std::string> chunks = SplitChunks(input);
  if (chunks.size() != 2) return false;
  StatusOr<Mapping> mapping = ParseMapping(chunks[0], "mapping");
  if (!mapping.ok()) return false;
  const InputDialect dialect{.layout = mapping->MakeRecordLayout()};
  BatchMapper mapper(*std::move(mapping), dialect, /*max_event_count=*/3);
  size_t row_count = 0;
  for (const InputBatch& batch : mapper.MapBatch(ReadPayloads(chunks[1], dialect), true)) {
    const size_t event_count = batch.positions.GetRecordCount();
    WAYBILL_CHECK(batch.GetOriginalIndex(event_count - 1) < batch.payloads->record_offsets.size());
    if (!batch.event_error.ok()) continue;
    const StatusOr<ParsedBatch> parsed = ParseBatch(batch.body, {.should_report_invalid = true});
    WAYBILL_CHECK(parsed.ok() && parsed->row_count + parsed->rejected.size() == event_count);
    row_count += parsed->row_count;
  }
  return row_count > 0;
}

std::vector<std::string> MakeMappingSeeds() {
  const std::string fields = R"(time_format = ["%d %b %Y %I:%M:%S.%f %p %z", "%s"]
keep_other_fields = true
[fields]
shipment_id = "$.id"
event_time = ["date", "time"]
status = {first = ["code", "list[0].b"], values = {D = "delivered"}}
carrier = {constant = 7}
)";
  return {JoinChunks({"events_path = 'a.scans'\n" + fields + "group = '$.a.name'",
                      R"({"id": 1, "a": [{"name": "ä\n", "scans": [{"time": 1772716680,)"
                      R"( "list": [{"b": "D"}, null, true]}, {"code": "X"}]}]})"}),
          JoinChunks({fields,
                      "id;date;time;code;weight_kg\r\n"
                      "S;5 Mar 2026;1:18:00.25 pm +01:00;D;\"1,5\"\r\n"})};
}

}  // namespace

std::vector<FuzzTarget> ListMappingTargets() {
  return {{"mapping", FuzzMapping, MakeMappingSeeds}};
}

}  // namespace waybill
