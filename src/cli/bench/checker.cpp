#include "cli/bench/checker.h"

#include <algorithm>
#include <bitset>

namespace waybill {
namespace {

// Returns whether member is one of names, is not yet matched, and has the corresponding value.
template <typename Parsed, typename Value, size_t kCount>
bool MatchMember(const simdjson::dom::key_value_pair& member,
                 const std::array<std::string_view, kCount>& names,
                 const std::array<Value, kCount>& values, std::bitset<kCount>& is_matched) {
  const size_t index = std::ranges::find(names, member.key) - names.begin();
  Parsed value;
  if (index == kCount || is_matched[index] || member.value.get(value) != simdjson::SUCCESS ||
      value != values[index]) {
    return false;
  }
  is_matched.set(index);
  return true;
}

bool MatchExtraField(const simdjson::dom::key_value_pair& member, const GeneratedEvent& expected,
                     std::vector<bool>& is_matched) {
  const auto& fields = expected.extra_fields;
  const auto field = std::ranges::partition_point(
      fields, [&](const auto& other) { return other.first < member.key; });
  double value = 0;
  if (field == fields.end() || field->first != member.key || is_matched[field - fields.begin()] ||
      member.value.get(value) != simdjson::SUCCESS || value != double(field->second)) {
    return false;
  }
  is_matched[field - fields.begin()] = true;
  return true;
}

// Compares by value, so member order and the spelling of strings and numbers do not matter.
bool IsEqual(simdjson::dom::object actual, const GeneratedEvent& expected) {
  std::bitset<GeneratedEvent::kTextNames.size()> texts;
  std::bitset<GeneratedEvent::kNumberNames.size()> numbers;
  std::vector<bool> extra_fields(expected.extra_fields.size());
  for (const simdjson::dom::key_value_pair member : actual) {
    const bool is_equal =
        member.value.is_string()
            ? MatchMember<std::string_view>(member, GeneratedEvent::kTextNames, expected.texts,
                                            texts)
            : MatchMember<double>(member, GeneratedEvent::kNumberNames, expected.numbers, numbers);
    if (!is_equal && !MatchExtraField(member, expected, extra_fields)) return false;
  }
  return texts.all() && numbers.all() && std::ranges::count(extra_fields, false) == 0;
}

void ReportEvent(BenchWorkload& workload, ErrorLog::Kind kind, std::string_view problem,
                 uint64_t index) {
  const BenchEventGenerator& generator = workload.generator;
  workload.errors.RecordWrongAnswer(
      kind, fmt::format("{}: event {} of shipment {}", problem, index,
                        generator.FormatShipmentId(generator.GetShipment(index))));
}

}  // namespace

bool AnswerChecker::ParseObject(std::string_view text, simdjson::dom::object& object) {
  return parser_.parse(text.data(), text.size()).get(object) == simdjson::SUCCESS;
}

void AnswerChecker::ReportMalformed(std::string_view subject, std::string_view text) {
  workload_.errors.RecordWrongAnswer(&WrongAnswerCounts::malformed,
                                     fmt::format("malformed {}: {}", subject, text));
}

void AnswerChecker::CheckAcknowledgement(uint64_t batch, std::string_view body, TimePoint time) {
  simdjson::dom::object response;
  uint64_t inserted_count = 0;
  uint64_t duplicate_count = 0;
  std::string_view token;
  if (!ParseObject(body, response) || response["inserted"].get(inserted_count) ||
      response["duplicates"].get(duplicate_count) || response["token"].get(token) ||
      token.empty()) {
    return ReportMalformed("acknowledgement", body);
  }
  workload_.ledger.RecordAcknowledgement(batch, token, time);
  const uint64_t batch_size = workload_.ledger.GetBatchSize();
  if (inserted_count + duplicate_count != batch_size) {
    workload_.errors.RecordWrongAnswer(
        &WrongAnswerCounts::miscounted,
        fmt::format("wrong counts for a batch of {} events: {}", batch_size, body));
  }
}

std::optional<uint64_t> AnswerChecker::CheckEvent(simdjson::dom::element event) {
  std::string_view event_id;
  std::optional<uint64_t> index;
  if (event["event_id"].get(event_id) == simdjson::SUCCESS) {
    index = workload_.generator.ParseEventId(event_id);
  }
  if (!index || !workload_.ledger.WasSent(*index)) {
    workload_.errors.RecordWrongAnswer(&WrongAnswerCounts::never_sent,
                                       "never sent: " + simdjson::minify(event));
    return std::nullopt;
  }
  workload_.generator.GenerateEvent(*index, expected_);
  if (!IsEqual(event.get_object().value_unsafe(), expected_)) {
    std::string description = "altered: " + simdjson::minify(event) + ", expected ";
    expected_.AppendJson(description);
    workload_.errors.RecordWrongAnswer(&WrongAnswerCounts::altered, std::move(description));
  }
  return index;
}

void AnswerChecker::CheckTimeline(uint64_t shipment, TimePoint required_time,
                                  std::string_view body) {
  simdjson::dom::object response;
  simdjson::dom::array events;
  if (!ParseObject(body, response) || response["events"].get(events)) {
    return ReportMalformed("timeline", body);
  }

  const BenchEventGenerator::IndexList indexes = workload_.generator.ListEventIndexes(shipment);
  std::bitset<BenchEventGenerator::kEventsPerShipment> is_returned;
  int64_t previous_time_us = std::numeric_limits<int64_t>::min();
  for (const simdjson::dom::element event : events) {
    const std::optional<uint64_t> index = CheckEvent(event);
    if (!index) continue;
    const size_t step = std::ranges::find(indexes, *index) - indexes.begin();
    if (step == indexes.size()) {
      ReportEvent(workload_, &WrongAnswerCounts::never_sent, "in another timeline", *index);
    } else if (is_returned[step]) {
      ReportEvent(workload_, &WrongAnswerCounts::duplicate, "repeated in a timeline", *index);
    } else {
      is_returned.set(step);
      if (expected_.time_us < std::exchange(previous_time_us, expected_.time_us)) {
        ReportEvent(workload_, &WrongAnswerCounts::misordered, "out of order", *index);
      }
    }
  }
  for (size_t step = 0; step < indexes.size(); ++step) {
    if (!is_returned[step] && workload_.ledger.WasAcknowledgedBy(indexes[step], required_time)) {
      ReportEvent(workload_, &WrongAnswerCounts::missing, "missing from a timeline", indexes[step]);
    }
  }
}

std::optional<uint64_t> AnswerChecker::CheckExportLine(std::string_view line) {
  simdjson::dom::element event;
  std::string_view shipment_id;
  if (parser_.parse(line.data(), line.size()).get(event) || event["shipment_id"].get(shipment_id)) {
    ReportMalformed("export line", line);
    return std::nullopt;
  }
  if (!workload_.generator.IsOwnShipmentId(shipment_id)) return std::nullopt;
  return CheckEvent(event);
}

ExportChecker::ExportChecker(BenchWorkload& workload)
    : workload_(workload), checker_(workload), is_exported_(workload.ledger.GetEventCount()) {}

void ExportChecker::CheckLines(std::string_view lines) {
  for (size_t end = lines.find('\n'); end != std::string_view::npos; end = lines.find('\n')) {
    CheckLine(lines.substr(0, end));
    lines.remove_prefix(end + 1);
  }
}

void ExportChecker::CheckLine(std::string_view line) {
  const std::optional<uint64_t> index = checker_.CheckExportLine(line);
  if (!index) return;
  if (is_exported_[*index]) {
    return ReportEvent(workload_, &WrongAnswerCounts::duplicate, "repeated in the export", *index);
  }
  is_exported_[*index] = true;
  ++exported_count_;
}

uint64_t ExportChecker::CheckCompleteness() {
  uint64_t verified_count = 0;
  for (uint64_t index = 0; index < is_exported_.size(); ++index) {
    if (!workload_.ledger.WasAcknowledgedBy(index, TimePoint::max())) continue;
    if (is_exported_[index]) {
      ++verified_count;
    } else {
      ReportEvent(workload_, &WrongAnswerCounts::missing, "missing from the export", index);
    }
  }
  return verified_count;
}

}  // namespace waybill
