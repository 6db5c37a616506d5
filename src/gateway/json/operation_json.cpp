#include "gateway/json/operation_json.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "event/timestamp.h"
#include "gateway/json/cluster_json.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

std::string_view GetKindName(proto::OperationKind kind) {
  if (kind == proto::OPERATION_KIND_REBUILD_NODE) return "rebuild_node";
  const auto* const signature =
      std::ranges::find(kOperationSignatures, kind, &OperationSignature::kind);
  return signature == kOperationSignatures.end() ? "unknown" : signature->name;
}

Json RenderOptionalTime(int64_t time_us) {
  return time_us == 0 ? Json() : Json(FormatTimestamp(time_us));
}

Json RenderSteps(const proto::OperationStatus& status) {
  Json steps = Json::array();
  for (const proto::OperationStep& step : status.operation().steps()) {
    const int index = int(steps.size());
    const bool has_description = index < status.step_descriptions_size();
    steps.push_back({{"description", has_description ? status.step_descriptions(index) : ""},
                     {"done", step.is_done()},
                     {"bytes", step.byte_count()}});
  }
  return steps;
}

// Null while nothing is being copied.
Json RenderRemainingSeconds(const proto::OperationStatus& status) {
  const uint64_t rate = status.bytes_per_second();
  return rate == 0 ? Json() : Json((status.remaining_byte_count() + rate - 1) / rate);
}

Json RenderBackup(const proto::BackupProgress& progress) {
  const auto render_total = [&](uint64_t value) {
    return progress.has_totals() ? Json(value) : Json();
  };
  return {{"name", MakeOptionalText(progress.name())},
          {"events", render_total(progress.totals().row_count())},
          {"parts", render_total(progress.totals().part_count())},
          {"bytes", render_total(progress.totals().byte_count())}};
}

// Adds the members that only a backup or a restore has.
void AddBackupMembers(const proto::OperationStatus& status, Json& result) {
  const proto::Operation& operation = status.operation();
  const proto::BackupCounts& counts = operation.backup().counts();
  result["directory"] = operation.spec().directory();
  Json& details = result[std::string(GetKindName(operation.spec().kind()))] =
      RenderBackup(operation.backup());
  if (operation.spec().kind() == proto::OPERATION_KIND_BACKUP) {
    details["copied_parts"] = counts.copied_part_count();
    details["reused_parts"] = counts.reused_part_count();
    details["reused_bytes"] = counts.reused_byte_count();
    details["verified_bytes"] = counts.verified_byte_count();
    details["repaired_parts"] = counts.repaired_part_count();
    details["lookup_error"] = MakeOptionalText(status.backup_lookup_error());
  } else {
    details["inserted"] = counts.inserted_count();
    details["duplicates"] = counts.duplicate_count();
    if (counts.uncertain_count() > 0) details["uncertain_duplicates"] = counts.uncertain_count();
    if (counts.erased_count() > 0) {
      details["erased"] = std::min(counts.erased_count(), counts.duplicate_count());
    }
    details["expired"] = counts.expired_count();
    if (operation.backup().has_incomplete_counts()) details["has_uncounted_events"] = true;
    if (const int64_t time_us = operation.backup().source().erasure_record_time_us();
        time_us != 0) {
      details["erasures_recorded_until"] = FormatTimestamp(time_us);
    }
    const proto::RestoreFilter& filter = operation.spec().filter();
    if (filter.has_from_us()) details["from"] = FormatTimestamp(filter.from_us());
    if (filter.has_to_us()) details["to"] = FormatTimestamp(filter.to_us());
    if (!filter.shipment_id().empty()) details["shipment_id"] = filter.shipment_id();
  }
}

}  // namespace

std::string_view GetOperationStateName(proto::OperationState state) {
  switch (state) {
    case proto::OPERATION_STATE_RUNNING:
      return "running";
    case proto::OPERATION_STATE_CANCELLING:
      return "cancelling";
    case proto::OPERATION_STATE_DONE:
      return "done";
    case proto::OPERATION_STATE_CANCELLED:
      return "cancelled";
    case proto::OPERATION_STATE_FAILED:
      return "failed";
    default:
      return "unknown";
  }
}

Json RenderOperation(const proto::OperationStatus& status) {
  const proto::Operation& operation = status.operation();
  const proto::OperationSpec& spec = operation.spec();
  const bool is_plan = operation.id() == 0;
  Json result = {{"id", is_plan ? Json() : Json(operation.id())},
                 {"kind", GetKindName(spec.kind())},
                 {"state", is_plan ? "planned" : GetOperationStateName(operation.state())},
                 {"shards", spec.shard_ids()},
                 {"node", MakeOptionalText(spec.node_name())},
                 {"target_node", MakeOptionalText(spec.target_node_name())},
                 {"steps", RenderSteps(status)},
                 {"activity", MakeOptionalText(status.activity())},
                 {"error", MakeOptionalText(operation.error())},
                 {"created_shards", operation.created_shard_ids()},
                 {"copied_bytes", status.copied_byte_count()},
                 {"remaining_bytes", status.remaining_byte_count()},
                 {"bytes_per_second", status.bytes_per_second()},
                 {"remaining_seconds", RenderRemainingSeconds(status)},
                 {"start_time", RenderOptionalTime(is_plan ? 0 : operation.start_time_us())},
                 {"finish_time", RenderOptionalTime(is_plan ? 0 : operation.finish_time_us())}};
  if (operation.has_backup()) AddBackupMembers(status, result);
  return result;
}

}  // namespace waybill
