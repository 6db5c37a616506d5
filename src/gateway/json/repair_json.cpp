#include "gateway/json/repair_json.h"

#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

#include "event/timestamp.h"
#include "gateway/json/cluster_json.h"
#include "manifest/proto_conversion.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

std::string_view GetStateName(const StatusOr<proto::VerifyResponse>& progress) {
  if (!progress.ok()) return "unreachable";
  if (progress->is_finished()) return progress->error().empty() ? "ok" : "failed";
  return progress->checked_part_count() < progress->part_count() ? "checking" : "healing";
}

Json RenderReplica(const ReplicaVerification& replica) {
  const proto::VerifyResponse progress = replica.progress.value_or(proto::VerifyResponse());
  Json damaged_parts = Json::array();
  for (const proto::DamagedPart& part : progress.damaged_parts()) {
    damaged_parts.push_back({{"id", FormatPartId(FromProto(part.id()))},
                             {"detail", part.detail()},
                             {"healed", part.is_healed()}});
  }
  Json missing_parts = Json::array();
  for (const proto::PartId& id : progress.missing_parts()) {
    missing_parts.push_back(FormatPartId(FromProto(id)));
  }
  return {
      {"shard", replica.shard_id},
      {"node", replica.node_name},
      {"state", GetStateName(replica.progress)},
      {"error", replica.progress.ok() ? MakeOptionalText(progress.error())
                                      : Json(GetMessage(replica.progress.status()))},
      {"part_count", progress.part_count()},
      {"checked_part_count", progress.checked_part_count()},
      {"checked_bytes", progress.checked_byte_count()},
      {"damaged_part_count", progress.damaged_part_count()},
      {"damaged_parts", std::move(damaged_parts)},
      {"missing_part_count", progress.missing_part_count()},
      {"missing_parts", std::move(missing_parts)},
      {"stray_files", std::vector(progress.stray_files().begin(), progress.stray_files().end())}};
}

}  // namespace

Json RenderVerification(uint64_t job_id, std::span<const ReplicaVerification> replicas) {
  Json list = Json::array();
  bool is_finished = true;
  bool is_ok = true;
  for (const ReplicaVerification& replica : replicas) {
    list.push_back(RenderReplica(replica));
    is_finished &= !replica.progress.ok() || replica.progress->is_finished();
    is_ok &= GetStateName(replica.progress) == "ok";
  }
  return {{"job", FormatHex(job_id)},
          {"finished", is_finished},
          {"ok", is_ok},
          {"replicas", std::move(list)}};
}

Json RenderEntry(const std::string& node_name, const proto::ListedQuarantineEntry& entry) {
  const proto::QuarantineRecord& record = entry.record();
  const PartId part_id = FromProto(record.part_id());
  return {{"id", entry.id()},
          {"node", node_name},
          {"shard", record.shard_id() == 0 ? Json() : Json(record.shard_id())},
          {"reason", absl::AsciiStrToLower(proto::QuarantineRecord::Reason_Name(record.reason()))},
          {"path", entry.path()},
          {"bytes", entry.byte_count()},
          {"part", part_id == PartId{} ? Json() : Json(FormatPartId(part_id))},
          {"time", record.time_us() == 0 ? Json() : Json(FormatTimestamp(record.time_us()))},
          {"detail", record.detail()}};
}

Json RenderSalvageProgress(const proto::SalvageRequest& request,
                           const proto::SalvageResponse& progress) {
  Json document = {{"job", FormatHex(request.job_id())},
                   {"finished", progress.is_finished()},
                   {"failure", MakeOptionalText(progress.error())}};
  if (request.should_insert()) {
    document["inserted"] = progress.inserted_count();
    document["duplicates"] = progress.duplicate_count();
    if (const uint64_t count = progress.uncertain_count(); count > 0) {
      document["uncertain_duplicates"] = count;
    }
    document["expired"] = progress.expired_count();
    document["erased"] = progress.erased_count();
    document["run"] = FormatHex(progress.run_id());
  } else {
    document["readable"] = progress.inserted_count();
  }
  document["omitted_erasures"] = progress.omitted_erasure_count();
  document["unreadable"] = progress.unreadable_count();
  document["unreadable_is_exact"] = progress.is_unreadable_count_exact();
  document["footer"] = Json();
  if (!progress.has_part()) return document;
  const proto::ManifestEntry& part = progress.part();
  document["footer"] = {{"cluster_id", FormatHex(progress.cluster_id())},
                        {"part", FormatPartId(FromProto(part.id()))},
                        {"rows", part.row_count()},
                        {"format_version", part.format_version()},
                        {"checksum", FormatHex(part.checksum())},
                        {"first_event_time", FormatTimestamp(part.time_range().first())},
                        {"last_event_time", FormatTimestamp(part.time_range().last())}};
  return document;
}

}  // namespace waybill
