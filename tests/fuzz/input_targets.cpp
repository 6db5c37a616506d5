// CSV batches, compressed batches, and the incremental reader of every input format.
#include "event/event_renderer.h"
#include "event/input/batch_parser.h"
#include "fuzz/fuzz_target.h"
#include "support/encoded_text.h"
#include "support/record_listing.h"

namespace waybill {
namespace {

constexpr std::string_view kSampleCsv =
    "sep=;\r\nShipment ID;event_time;city;weight_kg;latitude;\"a\nb\";\r\n"
    "S0; 2026-03-05T13:18:00Z ;\"K\u00f6ln; \"\"A\"\"\r\n\";12,5;-5.5e1;5\" pipe;\n;;;\n"
    "007;1772716680000;;;+50,937;;";

// Whatever a CSV row gives, the same event in JSON gives too.
bool FuzzCsvBatch(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  BatchOptions options{
      .format = BatchFormat::kCsv,
      .decimal_mark = (mode & 1) != 0 ? DecimalMark::kComma : DecimalMark::kUnstated,
      .escapes = CsvEscapes(mode / 2 % 3)};
  const auto strict_batch = ParseBatch(input, options);
  options.should_report_invalid = true;
  const auto batch = ParseBatch(input, options);
  WAYBILL_CHECK(strict_batch.ok() == (batch.ok() && batch->rejected.empty()));
  if (!batch.ok()) return false;

  const std::vector<RowView> rows = ParseRows(batch->rows).value();
  std::string lines;
  for (const RowView row : rows) {
    AppendEventJson(row, lines);
    lines += '\n';
  }
  WAYBILL_CHECK(ParseBatch(lines, {.should_check_ids = false}).value().rows == batch->rows);
  return strict_batch.ok();
}

std::vector<std::string> MakeCsvSeeds() {
  return {'\0' + std::string(kSampleCsv), '\0' + EncodeUnicode(kSampleCsv),
          "\1shipment_id\tevent_time\tweight_kg\ra\t1772716680000\t1,250\r",
          "\4shipment_id\tevent_time\tcity\tnote\na\t1772716680000\td\\'A\\\nb\\t\t\\N\n"};
}

// Bit 0 of the mode selects the encoding. Bit 1 says that the input is text to compress, which
// must then give the same result as without compression.
bool FuzzCompressedBatch(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  const BatchOptions options{.encoding =
                                 mode & 1 ? ContentEncoding::kZstd : ContentEncoding::kGzip};
  if ((mode & 2) == 0) {
    const auto batch = ParseBatch(input, options);
    WAYBILL_CHECK(!batch.ok() || ParseRows(batch->rows).value().size() == batch->row_count);
    return batch.ok();
  }
  const size_t offset = std::min<size_t>(mode / 4, input.size());
  const auto batch = ParseBatch(CompressText(input.substr(0, offset), options.encoding) +
                                    CompressText(input.substr(offset), options.encoding),
                                options);
  const auto expected_batch = ParseBatch(input);
  WAYBILL_CHECK(batch.ok() == expected_batch.ok());
  WAYBILL_CHECK(!batch.ok() || batch->rows == expected_batch->rows);
  return batch.ok();
}

std::vector<std::string> MakeCompressedSeeds() {
  const std::string lines = MakeSampleLines(2);
  return {'\0' + CompressGzip(lines) + CompressGzip(lines),
          '\1' + CompressZstd(lines) + CompressZstd(lines), '\x0a' + lines,
          '\x0f' + EncodeUnicode(lines)};
}

// Returns the contents of a first gzip member that zlib accepts, and shortens input to it.
std::optional<std::string> InflateWithZlib(std::string_view& input) {
  std::string text(kMiB, '\0');
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(input.data()),
                  .avail_in = uInt(input.size()),
                  .next_out = reinterpret_cast<Bytef*>(text.data()),
                  .avail_out = uInt(text.size())};
  WAYBILL_CHECK(inflateInit2(&stream, MAX_WBITS + 16) == Z_OK);
  const int result = inflate(&stream, Z_FINISH);
  inflateEnd(&stream);
  if (result != Z_STREAM_END) return std::nullopt;
  input = input.substr(0, stream.total_in);
  return text.substr(0, stream.total_out);
}

// In chunks of any size, a member gives the same bytes as with zlib.
bool FuzzGzipMember(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  const std::string member = mode & 1 ? CompressGzip(input) : std::string(input);
  std::string_view unread = member;
  const std::optional<std::string> expected_text = InflateWithZlib(unread);
  const auto decompressor = Decompressor::Create(ContentEncoding::kGzip, 0);
  std::string text;
  Status status;
  while (status.ok() && (!unread.empty() || decompressor->HasPendingOutput())) {
    if (text.size() > kMiB) return false;
    status = decompressor->AppendOutput(unread, 1 + mode / 2, text);
  }
  status.Update(decompressor->CheckEndOfStream());
  WAYBILL_CHECK(!expected_text || (status.ok() && text == *expected_text));
  return status.ok();
}

std::vector<std::string> MakeGzipSeeds() {
  const std::string lines = MakeSampleLines(3);
  return {'\0' + CompressGzip(lines), '\xfe' + CompressGzip("a"), '\x11' + lines};
}

// How a pipe splits the input must not change its records, or the line of its error.
bool FuzzRecordReader(std::string_view input) {
  constexpr std::array<std::optional<BatchFormat>, 4> kFormats = {
      BatchFormat::kNdjson, BatchFormat::kJson, BatchFormat::kCsv, std::nullopt};
  const uint8_t mode = ConsumeModeByte(input);
  // How much a decompressor emits before it notices damage depends on the chunks.
  if (input.starts_with('\x1f') || input.starts_with('\x28') ||
      input.substr(std::min<size_t>(input.size(), 1)).starts_with("\x2a\x4d\x18")) {
    return false;
  }
  std::array listings = {ListRecords(input, kFormats[mode % 4]),
                         ListRecords(input, kFormats[mode % 4], 1 + mode / 4)};
  // An error quotes as much of the following text as has arrived.
  for (auto& listing : listings) {
    if (listing.empty()) return false;
    listing.back() = listing.back().substr(0, listing.back().find(", got "));
  }
  WAYBILL_CHECK(listings[0] == listings[1]);
  return listings[0].size() > 1;
}

std::vector<std::string> MakeRecordSeeds() {
  const std::string line = MakeSampleLines(1);
  return {'\0' + line + "\r\n" + line, "\5[" + line + ",7]" + line, '\2' + std::string(kSampleCsv),
          '\x0b' + EncodeUnicode(kSampleCsv), '\x43' + EncodeUnicode<char32_t>(line + line, true)};
}

}  // namespace

std::vector<FuzzTarget> ListInputTargets() {
  return {{"csv_batch", FuzzCsvBatch, MakeCsvSeeds},
          {"compressed_batch", FuzzCompressedBatch, MakeCompressedSeeds},
          {"gzip_member", FuzzGzipMember, MakeGzipSeeds},
          {"record_reader", FuzzRecordReader, MakeRecordSeeds}};
}

}  // namespace waybill
