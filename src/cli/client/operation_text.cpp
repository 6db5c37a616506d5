#include "cli/client/operation_text.h"

#include <absl/time/time.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client/json_members.h"

namespace waybill {
namespace {

bool HasValue(const Json& object, const std::string& key) {
  return object.contains(key) && !object[key].is_null();
}

size_t CountDoneSteps(const Json& operation) {
  const Json& steps = GetArray(operation, "steps");
  return std::count_if(steps.begin(), steps.end(),
                       [](const Json& step) { return IsTrue(step, "done"); });
}

// For example "replace_node node-1 node-6".
std::string FormatRequest(const Json& operation) {
  std::string text = FormatCell(operation, "kind");
  for (const Json& shard_id : GetArray(operation, "shards")) text += ' ' + shard_id.dump();
  for (const char* key : {"node", "target_node", "directory"}) {
    if (HasValue(operation, key)) text += ' ' + FormatCell(operation, key);
  }
  return text;
}

// Empty for an operation that copies nothing.
std::string FormatTransfer(const Json& operation) {
  const uint64_t copied_bytes = GetCount(operation, "copied_bytes");
  const uint64_t total_bytes = copied_bytes + GetCount(operation, "remaining_bytes");
  if (total_bytes == 0) return "";
  std::string text =
      fmt::format(", {} of {}, {}/s", FormatByteCount(copied_bytes), FormatByteCount(total_bytes),
                  FormatByteCount(GetCount(operation, "bytes_per_second")));
  if (HasValue(operation, "remaining_seconds")) {
    const absl::Duration remaining_time = absl::Seconds(GetCount(operation, "remaining_seconds"));
    if (remaining_time > absl::ZeroDuration()) {
      text += fmt::format(", {} remaining", absl::FormatDuration(remaining_time));
    }
  }
  return text;
}

std::string FormatSteps(const Json& operation, bool is_plan) {
  std::vector<TableRow> rows = {{"STEP", "DESCRIPTION", "SIZE"}};
  if (!is_plan) rows[0].emplace_back("DONE");
  for (const Json& step : GetArray(operation, "steps")) {
    const uint64_t byte_count = GetCount(step, "bytes");
    rows.push_back({fmt::to_string(rows.size()), FormatCell(step, "description"),
                    byte_count == 0 ? "-" : FormatByteCount(byte_count)});
    if (!is_plan) rows.back().emplace_back(IsTrue(step, "done") ? "yes" : "no");
  }
  return rows.size() == 1 ? "" : FormatTable(rows);
}

// Empty for the other kinds of operation.
std::string FormatBackupResult(const Json& operation) {
  if (HasValue(operation, "restore")) {
    const Json& restore = operation["restore"];
    if (!HasValue(restore, "events")) return "";
    std::string text = fmt::format(
        "Of the {} of backup {}: {}{} inserted, {} already present, {} expired.\n",
        FormatCount(GetCount(restore, "events"), "event"), EscapeText(FormatCell(restore, "name")),
        IsTrue(restore, "has_uncounted_events") ? "at least " : "", GetCount(restore, "inserted"),
        GetCount(restore, "duplicates") - GetCount(restore, "erased"),
        GetCount(restore, "expired"));
    if (const uint64_t count = GetCount(restore, "erased"); count > 0) {
      text += fmt::format("It has omitted {} as erased.\n", FormatCount(count, "event"));
    }
    if (const uint64_t count = GetCount(restore, "uncertain_duplicates"); count > 0) {
      text += fmt::format("An interrupted attempt may have inserted {} of those present.\n", count);
    }
    if (HasValue(restore, "erasures_recorded_until")) {
      text += fmt::format(
          "The directory's latest backup has recorded the erasures until {}; repeat any later "
          "one.\n",
          EscapeText(FormatCell(restore, "erasures_recorded_until")));
    }
    return text;
  }
  if (!HasValue(operation, "backup") || !HasValue(operation["backup"], "events")) return "";
  const Json& backup = operation["backup"];
  const uint64_t repaired_count = GetCount(backup, "repaired_parts");
  const std::string repairs = fmt::format(
      "It has found damage in the directory, and copied {} again; run `waybill backup verify`.\n",
      FormatCount(repaired_count, "part"));
  return fmt::format(
      "Backup {} has {} in {}, {}; it reuses {}, {}.\n{}", EscapeText(FormatCell(backup, "name")),
      FormatCount(GetCount(backup, "events"), "event"),
      FormatCount(GetCount(backup, "parts"), "part"), FormatByteCount(GetCount(backup, "bytes")),
      FormatCount(GetCount(backup, "reused_parts"), "part"),
      FormatByteCount(GetCount(backup, "reused_bytes")), repaired_count > 0 ? repairs : "");
}

std::string FormatPlan(const Json& plan) {
  const Json& steps = GetArray(plan, "steps");
  const std::string request = EscapeText(FormatRequest(plan));
  if (steps.empty()) return request + " needs no move, split or merge. Nothing was changed.\n";
  uint64_t byte_count = 0;
  for (const Json& step : steps) byte_count += GetCount(step, "bytes");
  return FormatSteps(plan, true) +
         fmt::format("{} would take {} and copy {}. Nothing was changed.\n", request,
                     FormatCount(steps.size(), "step"), FormatByteCount(byte_count));
}

}  // namespace

bool IsUnfinished(const Json& operation) {
  const std::string state = FormatCell(operation, "state");
  return state == "running" || state == "cancelling";
}

std::string FormatStepPosition(const Json& operation) {
  const size_t step_count = GetArray(operation, "steps").size();
  return fmt::format("step {} of {}", std::min(CountDoneSteps(operation) + 1, step_count),
                     step_count);
}

std::string FormatOperationProgress(const Json& operation) {
  std::string text = FormatStepPosition(operation) + FormatTransfer(operation);
  if (HasValue(operation, "activity")) text += ": " + FormatCell(operation, "activity");
  return EscapeText(text);
}

std::string FormatOperation(const Json& operation) {
  const std::string state = FormatCell(operation, "state");
  if (state == "planned") return FormatPlan(operation);
  std::string text = FormatSteps(operation, false);
  text +=
      EscapeText(fmt::format("Operation {} ({}) {} {}", FormatCell(operation, "id"),
                             FormatRequest(operation), state == "failed" ? "has" : "is", state));
  if (IsUnfinished(operation)) text += ", at " + FormatOperationProgress(operation);
  if (HasValue(operation, "error")) text += ": " + EscapeText(FormatCell(operation, "error"));
  text += ".\n";
  std::string shard_ids;
  for (const Json& shard_id : GetArray(operation, "created_shards")) {
    shard_ids += ' ' + shard_id.dump();
  }
  if (!shard_ids.empty()) text += "New shards:" + EscapeText(shard_ids) + '\n';
  return text + FormatBackupResult(operation);
}

std::string FormatOperationTable(const Json& operations) {
  std::vector<TableRow> rows = {{"OPERATION", "REQUEST", "STATE", "STARTED", "DETAIL"}};
  for (const Json& operation : operations) {
    rows.push_back({FormatCell(operation, "id"), FormatRequest(operation),
                    FormatCell(operation, "state"), FormatCell(operation, "start_time"),
                    IsUnfinished(operation) ? FormatOperationProgress(operation)
                                            : FormatCell(operation, "error")});
  }
  return FormatTable(rows);
}

}  // namespace waybill
