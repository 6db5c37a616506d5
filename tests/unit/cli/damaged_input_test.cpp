// One list of damaged inputs, which a node, the command and the command under each kind of mapping
// must judge alike.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "cli/client/batch_mapper.h"
#include "cli/client/batch_reader.h"
#include "event/event_limits.h"
#include "event/input/batch_parser.h"
#include "support/input_sources.h"

namespace waybill {
namespace {

using namespace std::string_literals;

// The replacements of the placeholders in a DamageCase.
struct InputSpelling {
  std::string name;
  std::string id_name;       // <id>, and <ID> in capitals.
  std::string time_names;    // <time>, and <TIME> in capitals.
  std::string time_cells;    // <t>
  std::string json_members;  // <json_time>
  std::string mapping;
};

const std::vector<InputSpelling> kSpellings = {
    {"native", "shipment_id", "event_time", "1772716680000", R"("event_time":1772716680000)", ""},
    {"renamed", "id", "t", "1772716680000", R"("t":1772716680000)",
     R"(fields = {shipment_id = "id", event_time = "t"})"},
    {"time_format", "Tracking No.", "Scanned", "05/03/2026 14:18 +01:00",
     R"("Scanned":"05/03/2026 14:18 +01:00")",
     R"(time_format = "%d/%m/%Y %H:%M %z"
        fields = {shipment_id = "Tracking No.", event_time = "Scanned"})"},
    {"epoch_seconds", "id", "t", "1772716680", R"("t":1772716680)",
     R"(time_format = "%s"
        fields = {shipment_id = "id", event_time = "t"})"},
    {"joined_time", "Parcel", "Day,Hour", "5 Mar 2026,13:18 UTC",
     R"("Day":"5 Mar 2026","Hour":"13:18 UTC")",
     R"(time_format = "%d %b %Y %H:%M %z"
        fields = {shipment_id = "$.Parcel", event_time = ["Day", "Hour"]})"},
    {"alternatives", "Parcel", "Scanned,Created", ",1772716680000", R"("Created":1772716680000)",
     R"(fields.shipment_id.first = ["Parcel", "Order"]
        fields.event_time.first = ["Scanned", "Created"])"},
};

struct DamageCase {
  std::string text;  // A JSON array, or else CSV.
  // A regular expression for the error that ends the input, or for "IDS; COUNT rejected".
  std::string expected_outcome;
};

std::string MakeJsonEvent(std::string_view id, std::string_view description = "") {
  return fmt::format(R"({{"<id>":"{}",<json_time>,"description":"{}"}})", id, description);
}

void AddSecondHeaderCases(std::vector<DamageCase>& cases) {
  const std::string first_file = "<id>,<time>,city,status\na,<t>,b,c\n";
  for (const char* const header :
       {"<id>,<time>,status,city", "\ufeff<ID>,<TIME>,city,carrier", "<time>,<id>,city,status",
        "<id>,<time>", "<ID>,<TIME>,STATUS,CITY"}) {
    cases.push_back({first_file + header + "\nd,<t>,e,f\n", "line 3: .*second CSV header"});
  }
  cases.push_back(
      {"<id>,<time>,Dock,Gate\na,<t>,b,c\nx,y<no_t>,gate,dock\n", "line 3: .*second CSV header"});
  cases.push_back({first_file + "<id>,<time>,city,status\nd,<t>,e,f\n", "^a d; 0 rejected"});
  cases.push_back({first_file + "x,<t>,<id>,city\nd,<t>,Facility,Carrier\n", "^a x d; 0 rejected"});
  const std::string header = "<id>,<time>,city,country,Note\n";
  for (const char* const other :
       {"<id>,scan_time<no_t>,country,city,Note", "tracking_number,<time>,country,city,Note",
        "<id>,<time>,country,city,Gr\xf6\xdf", "number,time<no_t>,land,ort,Note"}) {
    cases.push_back({header + other + "\n", "line 2: .*second CSV header"});
  }
  cases.push_back({header + "S1,unknown<no_t>,,,city\nTotal,<no_t>,,,Note\n", "^; 2 rejected"});
  // After a row without a line end.
  for (const char* const text :
       {"<id>,<time>,city\na,<t>,Bonn<ID>,<time>,status\n",
        "<id>,<time>,city\na,<t>,\"Bonn\"<ID>,<time>,status\n", "<id>,<time>\na,<t><id>,<time>\n",
        "<id>,<time>,status,city\na,<t>,lost,BonnTracking,<time>,city,status\nb,<t>,Kiel,lost\n"}) {
    cases.push_back({text, "second CSV header"});
  }
  cases.push_back({"<id>,<time>,city\na,<t>,Madrid, at night\nb,<t>,\n", "^b; 1 rejected"});
}

void AddStrayQuoteCases(std::vector<DamageCase>& cases) {
  cases.push_back({"<id>,<time>,city\na,<t>,\"x\nb,<t>,y\nc,<t>,\"z\"\n",
                   "line 2: column [34].*spans 3 lines"});
  const std::string valid_row = "b,<t>,ok,Bonn\n";
  for (const std::string& following_rows : {
           valid_row + "c,<t>,ok,Gate 2\"\n",              // Another cell count.
           valid_row + "c,<t>,5\",K\xf6ln\n",              // Not UTF-8.
           valid_row + "c,<t>,5\",Bonn\n",                 // A valid event.
           "c,<t>,5\",Bonn\n"s,                            // The same, of only two rows.
           std::string(kMaxEventSize, '\n') + "\",Bonn\n"  // Too large.
       }) {
    cases.push_back(
        {"<id>,<time>,note,city\na,<t>,\"Fragile,Bonn\n" + following_rows, "line 2: .*spans"});
  }
  cases.push_back({"<id>,<time>,\"size\na,<t>,5\"\n", "line 1: .*stray quote"});
  for (const char* const text : {
           "<id>,<time>,street,note\na,<t>,\"Main St\nBonn\",\"fragile\nb,<t>,Kiel,pipe 12\"\n",
           "<id>,<time>,note\na,<no_t>,\"fragile\r\nb,<t>,pipe 12\"\n",
           "note,<id>,<time>\n\"fragile,a,<t>\npipe 12\",b,<no_t>\n",
           ("<id>,<time>,note,street,status\na,<t>,\"fragile,Kiel,lost\n"
            "b,<t>,pipe 12\",\"Main St\nBonn\",lost\n"),
           "<id>,street,note,<time>\na,\"Main St\nBonn\",\"fragile,<t>\nb,Kiel,pipe 12\",<t>\n",
           "<id>,city,<time>,note\na,\"Bonn, DE\",<t>,\"fragile\nb,Kiel,<t>,pipe 12\"\n",
       }) {
    cases.push_back({text, "stray quote"});
  }
  cases.push_back({"<id>,<time>\na,<t>\nb,\"<t>\nc,<t>\n", "line 3: a quoted cell has no closing"});
  // These cells span lines, and contain no row.
  cases.push_back({"<id>,<time>,street\na,<t>,\"Acme\nMain St, 12, Bonn\"\n", "^a; 0 rejected"});
  cases.push_back({"note,<id>,<time>\n\"a,b\nc\",d,<t>\n", "^d; 0 rejected"});
  cases.push_back(
      {"<id>,<time>,street,eta,note\na,<t>,\"Main St\nBonn\",1772716690000,\"x, y, z\"\n",
       "^a; 0 rejected"});
  for (const char* const line_end : {"\n", "\r\n", "\r"}) {
    cases.push_back(
        {fmt::format("street,<id>,<time>,note{0}\"a{0}{0}b\",c,<t>,\"d{0}e\"{0}", line_end),
         "^c; 0 rejected"});
  }
}

void AddOtherCsvCases(std::vector<DamageCase>& cases) {
  cases.insert(
      cases.end(),
      {{"<id>,<time>,citya,<t>,Bonn", "no line end"},
       {"<id>,<time>,city", "^; 0 rejected"},
       {"<id>,<time>,status a,<t>,lost\n", "has no row"},
       {"<time>,<id>,status,city <t>,a,lost\n", "has no row"},
       {"<time>,<id>,address1,address2\n", "^; 0 rejected"},
       {"<id>,<time>,sales_2026\n", "^; 0 rejected"},
       {"<id>,<time>,field_1772716680000,city,status\n", "^; 0 rejected"},
       {"Export of March\n<id>,<time>\n", "line 1: the CSV header lacks .* and "},
       {"x,<id>,<time>,x\n", "duplicate name"},
       {"<id>,<time>,city\na,<t>,Bo\0\0\0nn\n"s, "line 2: a range of NUL bytes"},
       {"<id>,<time>,city\na,<t>,Bonn\x1a", "line 2: the input ends with Ctrl-Z"},
       {"status,<id>,<time>\nlost,a,<t>\n\ufefflost,b,<t>\n", "^a; 1 rejected"},
       {"<id>,<time>,city\na,<t>,\\N\n", "^; 1 rejected"},
       {",<id>,<time>,city,\n0,a,<t>,Bonn,\n1,b,<t>,Washington, D.C.\n", "^a; 1 rejected"},
       {"<id>,<time>,waybill_csv_v1\na,<t>,escaped city\n", "^; 1 rejected"},
       {"<id>,<time>,weight_kg\na,<t>,\"1,250\"\n", "^; 1 rejected"},
       {"<id>,<time>\n9.40011E+21,<t>\n12345.0,<t>\n#N/A,<t>\n\" a\",<t>\n", "^; 4 rejected"},
       {"<id>,<time>,city\na,<t>,\"two\r\nlines\"\nb,<t>\nc,<t>,Bonn, DE\n\ne,<t>,K\xf6ln\n"
        "f,<t>,\"Big\" box\n1E5,<t>,5\" pipe\n",
        "^a 1E5; 4 rejected"}});
}

void AddJsonCases(std::vector<DamageCase>& cases) {
  const std::string valid = MakeJsonEvent("b");
  const std::string stray_quote = MakeJsonEvent("a", "32\" monitor");
  const std::string unclosed = valid.substr(0, valid.size() - 1);
  for (const char* separator : {",\n", ","}) {
    for (const auto& events : std::vector<std::vector<std::string>>{
             {stray_quote, valid, stray_quote},
             {stray_quote, MakeJsonEvent("b", std::string(kMaxExportedEventSize, 'x')),
              stray_quote},
             {unclosed, valid, valid + "}"},
             {"[" + valid, valid + "]"}}) {
      cases.push_back({fmt::format("[{},\n{}]", valid, fmt::join(events, separator)),
                       "line 2, array index 1: .*contains other events"});
    }
  }
  cases.push_back({fmt::format(R"([{},{{"a":{{"b":1}},"<id>":"x"y"z"}},{{"items":[{},{}]}},{}])",
                               MakeJsonEvent("a", R"(a "large" box)"), valid, valid,
                               MakeJsonEvent("d", R"(,{\"<id>\")")),
                   "^d; 3 rejected"});
  cases.push_back({"[" + valid + valid + "]", "expected a comma"});
  cases.push_back({"[" + valid + ",", "expected the rest of the array"});
  cases.push_back({"[" + MakeJsonEvent("9.40011E+21") + "]", "^; 1 rejected"});
}

std::string SpellInput(const std::string& text, const InputSpelling& spelling) {
  // The delimiters of an empty time.
  const std::string delimiters(std::ranges::count(spelling.time_names, ','), ',');
  return absl::StrReplaceAll(text, {{"<id>", spelling.id_name},
                                    {"<ID>", absl::AsciiStrToUpper(spelling.id_name)},
                                    {"<time>", spelling.time_names},
                                    {"<TIME>", absl::AsciiStrToUpper(spelling.time_names)},
                                    {"<t>", spelling.time_cells},
                                    {"<no_t>", delimiters},
                                    {"<json_time>", spelling.json_members}});
}

class IngestOutcome {
 public:
  Status AddBody(std::string_view body, BatchFormat format) {
    ASSIGN_OR_RETURN(const ParsedBatch batch,
                     ParseBatch(body, {.format = format, .should_report_invalid = true}));
    for (const RowView row : SplitRows(batch.rows)) ids_.emplace_back(row.GetShipmentId());
    rejected_count_ += batch.rejected.size();
    return OkStatus();
  }

  Status AddFile(std::string_view text, std::string_view mapping_text, bool should_check_ids) {
    InputDialect dialect{.should_check_ids = should_check_ids};
    std::optional<BatchMapper> mapper;
    if (!mapping_text.empty()) {
      ASSIGN_OR_RETURN(Mapping mapping, ParseMapping(mapping_text, "mapping"));
      dialect.layout = mapping.MakeRecordLayout();
      mapper.emplace(std::move(mapping), dialect, kBatchSize);
    }
    const FileDescriptor file = CreateMemoryFile(text);
    const std::array<timespec, 2> times{};  // A last row without a line end needs an old file.
    futimens(file.Get(), times.data());
    BatchReader reader(OpenDescriptorSource(file), "input", dialect, kBatchSize);
    while (!reader.IsAtEnd()) {
      ASSIGN_OR_RETURN(InputBatch batch, reader.ReadBatch());
      if (batch.body.empty()) continue;
      for (const InputBatch& piece : mapper&& batch.event_error.ok()
                                         ? mapper->MapBatch(std::move(batch), true)
                                         : std::deque{std::move(batch)}) {
        rejected_count_ += !piece.event_error.ok();
        if (piece.event_error.ok()) RETURN_IF_ERROR(AddBody(piece.body, piece.format));
      }
    }
    return OkStatus();
  }

  std::string FormatText(const Status& status) const {
    return status.ok() ? fmt::format("{}; {} rejected", fmt::join(ids_, " "), rejected_count_)
                       : std::string(GetMessage(status));
  }

 private:
  static constexpr size_t kBatchSize = 100;

  std::vector<std::string> ids_;
  size_t rejected_count_ = 0;
};

std::string IngestText(std::string_view text, std::string_view mapping_text,
                       bool should_check_ids = true) {
  IngestOutcome outcome;
  return outcome.FormatText(outcome.AddFile(text, mapping_text, should_check_ids));
}

TEST(DamagedInputTest, EveryReaderGivesTheSameOutcome) {
  std::vector<DamageCase> cases;
  AddSecondHeaderCases(cases);
  AddStrayQuoteCases(cases);
  AddOtherCsvCases(cases);
  AddJsonCases(cases);
  for (const auto& [pattern, expected_outcome] : cases) {
    for (const InputSpelling& spelling : kSpellings) {
      const std::string text = SpellInput(pattern, spelling);
      SCOPED_TRACE(spelling.name + ": " + text.substr(0, 200));
      const std::string mapping =
          spelling.mapping.empty() ? "" : "keep_other_fields = true\n" + spelling.mapping;
      EXPECT_THAT(IngestText(text, mapping), testing::ContainsRegex(expected_outcome));
      if (!mapping.empty()) continue;
      IngestOutcome request;
      const BatchFormat format = text.starts_with('[') ? BatchFormat::kJson : BatchFormat::kCsv;
      EXPECT_THAT(request.FormatText(request.AddBody(text, format)),
                  testing::ContainsRegex(expected_outcome));
    }
  }
}

TEST(DamagedInputTest, MappingIgnoresAnUnnamedColumnBeforeANamedOne) {
  EXPECT_EQ(IngestText(",id,t\ndepot-1,a,1772716680000\n", kSpellings[1].mapping), "a; 0 rejected");
}

TEST(DamagedInputTest, EachPartOfAJoinedIdIsChecked) {
  const std::string mapping =
      R"(fields = {shipment_id = {path = ["a", "b"], separator = "-"}, event_time = "t"})";
  const std::string text = "a,b,t\nX,9.40011E+21,1772716680000\nX,7,1772716680000\n";
  EXPECT_EQ(IngestText(text, mapping), "X-7; 1 rejected");
  EXPECT_EQ(
      IngestText(text, R"(fields = {shipment_id = "a", event_time = "t", event_id = ["a", "b"]})"),
      "X X; 0 rejected");
  EXPECT_EQ(IngestText(text, mapping, /*should_check_ids=*/false), "X-9.40011E+21 X-7; 0 rejected");
  EXPECT_EQ(IngestText(R"({"a":"X","b":9.40011e21,"t":1772716680000})"
                       "\n",
                       mapping),
            "; 1 rejected");
}

TEST(DamagedInputTest, StrayQuoteIsFoundWhereverThePartsOfTheTimeAre) {
  const std::string text = "id,day,note,hour\na,5/3/2026,\"big,13:18Z\nb,5/3/2026,12\",13:19Z\n";
  for (const char* const time : {R"(["day", "hour"])", R"({constant = "1/1/2026 0:00Z"})"}) {
    EXPECT_THAT(IngestText(text, fmt::format(R"(time_format = "%d/%m/%Y %H:%M%z"
                                                fields = {{shipment_id = "id", event_time = {}}})",
                                             time)),
                testing::HasSubstr("stray quote"));
  }
}

TEST(DamagedInputTest, JoinedPayloadsAreFoundWhateverTheKeyOfTheId) {
  for (const auto& [path, member] :
       std::vector<std::pair<std::string, std::string>>{{R"("a.b[0]")", R"("a":{"b":[1]})"},
                                                        {R"("a.b")", R"("a.b":1)"},
                                                        {R"({first = ["a", "b"]})", R"("b":1)"},
                                                        {R"("\u00e4")", R"("\u00e4":1)"},
                                                        {"{constant = 1}", R"("a":1)"}}) {
    EXPECT_THAT(IngestText(fmt::format(R"([{{"n":"5""}},{{{}}},{{"n":"5""}}])", member),
                           fmt::format(R"(fields = {{shipment_id = {}, event_time = "t"}})", path)),
                testing::HasSubstr("contains other events"));
  }
}

}  // namespace
}  // namespace waybill
