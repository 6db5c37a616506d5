#include "simulation/cluster/read_checker.h"

#include <ranges>

#include "manifest/proto_conversion.h"

namespace waybill {
namespace {

constexpr Duration kStalenessBound = 1s;

}  // namespace

ReadChecker::ReadChecker(EventModel& model, Verdict& verdict, const proto::ReadOptions& options,
                         Duration start_time, std::string description, bool has_faults)
    : model_(model),
      verdict_(verdict),
      options_(options),
      time_range_((options.has_time_range() ? FromProto(options.time_range()) : TimeRange{})
                      .Intersect({.last = kLastEventTime})),
      start_time_(start_time),
      description_(fmt::format(
          "{} ({}, token_index {:#x}, started at {} us)", std::move(description),
          proto::Consistency_Name(options.consistency()), options.token_index(), start_time / 1us)),
      has_faults_(has_faults) {}

void ReadChecker::CheckPage(std::vector<const ModelEvent*> scope, bool is_descending,
                            std::string_view rows, bool is_last_page) {
  const std::vector<const ModelEvent*> page = ResolveRows(rows);
  LogIndex page_version = 0;
  for (const ModelEvent* event : page) page_version = std::max(page_version, event->commit_version);
  for (const ModelEvent* event : page) {
    const Expiry* const expiry = model_.FindExpiry(*event);
    if (expiry == nullptr || expiry->version > page_version) continue;
    verdict_.ReportSafetyViolation("expired read", "{} saw version {:#x} and returned {}",
                                   description_, page_version, event->Describe());
  }

  std::vector<const ModelEvent*> candidates = std::move(scope);
  std::erase_if(candidates, [this](const ModelEvent* event) {
    return !time_range_.Contains(event->GetRow().GetTime());
  });
  if (is_descending) std::ranges::reverse(candidates);
  auto position = previous_event_ == nullptr ? candidates.begin()
                                             : std::ranges::find(candidates, previous_event_) + 1;
  for (const ModelEvent* event : page) {
    const auto match = std::find(position, candidates.end(), event);
    if (match == candidates.end()) {
      verdict_.ReportSafetyViolation("read order",
                                     "{} returned {} twice, out of order or outside its scope",
                                     description_, event->Describe());
      return;
    }
    for (const ModelEvent* omitted : std::ranges::subrange(position, match)) {
      CheckOmission(*omitted);
      // A page comes from one version of one shard.
      if (event != page.front() && omitted->IsCommitted() &&
          omitted->commit_version <= page_version && !model_.MayBeRemoved(*omitted)) {
        verdict_.ReportSafetyViolation("read snapshot", "{} saw version {:#x} and omitted {}",
                                       description_, page_version, omitted->Describe());
      }
    }
    position = match + 1;
    previous_event_ = event;
  }
  if (!is_last_page) return;
  for (; position != candidates.end(); ++position) CheckOmission(**position);
}

void ReadChecker::CheckLatestRows(const std::vector<std::string>& shipment_ids,
                                  std::string_view rows) {
  std::vector<const ModelEvent*> events = ResolveRows(rows);
  for (const std::string& shipment_id : shipment_ids) {
    const std::vector<const ModelEvent*>& timeline = model_.ListTimeline(shipment_id);
    for (const ModelEvent* event : std::views::reverse(timeline)) {
      if (const auto match = std::ranges::find(events, event); match != events.end()) {
        events.erase(match);
        break;
      }
      CheckOmission(*event);
    }
  }
  if (!events.empty()) {
    verdict_.ReportSafetyViolation("read order", "{} returned the extra {}", description_,
                                   events.front()->Describe());
  }
}

void ReadChecker::CheckCount(uint64_t row_count) {
  uint64_t min_count = 0;
  uint64_t max_count = 0;
  for (const ModelEvent& event : model_.GetEvents()) {
    if (IsRequired(event)) ++min_count;
    if (event.IsCommitted() && time_range_.Contains(event.GetRow().GetTime()) &&
        !IsForbidden(event) && !IsErased(event))
      ++max_count;
  }
  if (row_count < min_count || row_count > max_count) {
    verdict_.ReportSafetyViolation("read count", "{} returned {}; expected {} to {}", description_,
                                   row_count, min_count, max_count);
  }
}

bool ReadChecker::IsRequired(const ModelEvent& event) const {
  return time_range_.Contains(event.GetRow().GetTime()) && !model_.MayBeRemoved(event) &&
         CoversWrite(event);
}

bool ReadChecker::IsErased(const ModelEvent& event) const {
  return std::ranges::any_of(event.erasures,
                             [this](const ModelEvent* erasure) { return CoversWrite(*erasure); });
}

bool ReadChecker::CoversWrite(const ModelEvent& event) const {
  return std::ranges::any_of(event.acknowledgements, [&](const Acknowledgement& acknowledgement) {
    if (acknowledgement.time >= start_time_) return false;
    return acknowledgement.token_index <= options_.token_index() ||
           options_.consistency() == proto::CONSISTENCY_STRONG ||
           (options_.consistency() == proto::CONSISTENCY_BOUNDED &&
            start_time_ - acknowledgement.time > kStalenessBound);
  });
}

bool ReadChecker::IsForbidden(const ModelEvent& event) const {
  const Expiry* const expiry = model_.FindExpiry(event);
  if (expiry == nullptr || expiry->time >= start_time_) return false;
  if (options_.consistency() == proto::CONSISTENCY_STRONG) return true;
  // Without a coordinator, the replicas may agree on a version that precedes the expiry.
  return !has_faults_ && options_.consistency() == proto::CONSISTENCY_BOUNDED &&
         start_time_ - expiry->time > kStalenessBound;
}

std::vector<const ModelEvent*> ReadChecker::ResolveRows(std::string_view rows) {
  std::vector<const ModelEvent*> events;
  const auto parsed_rows = ParseRows(rows);
  if (!parsed_rows.ok()) {
    verdict_.ReportSafetyViolation("read content", "{}: {}", description_, parsed_rows.status());
    return events;
  }
  for (const RowView row : *parsed_rows) {
    const ModelEvent* const event = model_.FindEvent(row);
    if (event != nullptr && IsForbidden(*event)) {
      verdict_.ReportSafetyViolation("expired read", "{} returned {}", description_,
                                     event->Describe());
    }
    if (event != nullptr && IsErased(*event)) {
      verdict_.ReportSafetyViolation("erased read", "{} returned {}", description_,
                                     event->Describe());
    }
    if (event != nullptr && event->IsCommitted() && time_range_.Contains(row.GetTime())) {
      events.push_back(event);
    } else {
      verdict_.ReportSafetyViolation(
          "read content", "{} returned {}, which is unsent, uncommitted or outside time_range",
          description_, DescribeRow(row));
    }
  }
  return events;
}

void ReadChecker::CheckOmission(const ModelEvent& event) {
  if (!IsRequired(event)) return;
  const Acknowledgement& acknowledgement = event.acknowledgements.front();
  verdict_.ReportSafetyViolation(
      "read freshness", "{} omitted {}, first acknowledged at {} us with token_index {:#x}",
      description_, event.Describe(), acknowledgement.time / 1us, acknowledgement.token_index);
}

}  // namespace waybill
