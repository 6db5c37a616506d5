#include "replica/index/node_indexes.h"

#include <algorithm>

#include "common/hash.h"
#include "common/log.h"
#include "index/shipment_directory.h"
#include "query/field_index.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr char kDirectoryName[] = "shipments";

IndexSchedule MakeDirectorySchedule(const IndexOptions& options) {
  return {.max_part_age = options.directory_part_age,
          .min_part_count = options.min_directory_part_count,
          .max_batch_row_count = 32'000'000};
}

// A query scans the uncovered rows, 10 million a second. Smaller runs would be merged more often.
IndexSchedule MakeFieldSchedule(const IndexOptions& options) {
  return {.max_part_age = 4 * options.idle_delay,
          .max_waiting_row_count = 200'000,
          .max_batch_row_count = 1'000'000,
          // Every lookup uses the directory, so that is the last to be removed.
          .margin_count = 2,
          .has_buffered_batches = true};
}

std::string MakeFieldIndexName(std::string_view field) {
  return fmt::format("field-{:016x}", ComputeChecksum(field));
}

}  // namespace

NodeIndexes::NodeIndexes(NodeContext& context, IndexUpdater::ReadErrorHandler report_read_error)
    : context_(context),
      report_read_error_(std::move(report_read_error)),
      directory_(context, build_resources_, kDirectoryName, CreateShipmentDirectoryKind(),
                 MakeDirectorySchedule(context.options.index), report_read_error_) {
  context.on_edit = std::bind_front(&NodeIndexes::InheritCoverage, this);
  tasks_.Spawn(RunSettingsLoop());
}

std::set<std::string> NodeIndexes::ListDeclaredFields() const {
  std::set<std::string> fields;
  for (const std::string& name :
       context_.topology->GetMessage().settings().indexed_fields().names()) {
    if (CheckIndexedField(name).ok()) fields.insert(name);
  }
  return fields;
}

// One change at a time, so that no removal meets an index that was added again.
Task<> NodeIndexes::RunSettingsLoop() {
  while (true) {
    const std::set<std::string> fields = ListDeclaredFields();
    std::erase_if(field_indexes_, [&](const auto& index) { return !fields.contains(index.first); });
    for (const std::string& field : fields) {
      field_indexes_.try_emplace(field, context_, build_resources_, MakeFieldIndexName(field),
                                 CreateFieldIndexKind(field),
                                 MakeFieldSchedule(context_.options.index), report_read_error_);
    }
    if (const Status status = co_await RemoveOtherDirectories(fields); !status.ok()) {
      LogWarning("removing a dropped index will be retried", {{"error", status}});
      co_await SleepFor(context_.runtime.clock, context_.options.index.idle_delay);
      continue;
    }
    while (fields == ListDeclaredFields()) co_await settings_changed_.Wait();
  }
}

Task<Status> NodeIndexes::RemoveOtherDirectories(std::set<std::string> fields) {
  const std::string root = JoinPath(context_.data_directory, kIndexesDirectoryName);
  const auto entries = co_await RunOnWorker(context_.runtime.workers, Lane::kBackground,
                                            [&file_system = context_.runtime.file_system, root] {
                                              return file_system.ListDirectoryWithErrors(root);
                                            });
  if (absl::IsNotFound(entries.status())) co_return OkStatus();
  CO_RETURN_IF_ERROR(entries.status());
  for (const DirectoryEntry& entry : *entries) {
    if (!entry.is_directory || !entry.name.starts_with("field-") ||
        std::ranges::count(fields, entry.name, MakeFieldIndexName) > 0) {
      continue;
    }
    CO_RETURN_IF_ERROR(co_await RemoveIndexFiles(context_.runtime, context_.directory_guard,
                                                 JoinPath(root, entry.name)));
  }
  co_return OkStatus();
}

// An edit may hold several merges, so each output counts all removed parts as its inputs.
void NodeIndexes::InheritCoverage(const ShardState& state, const proto::ShardEdit& edit) {
  if (field_indexes_.empty() || edit.removed().empty()) return;
  LocalIndex::PartList inputs;
  for (const proto::PartId& id : edit.removed()) {
    const LivePart* input = state.GetIndex().FindPart(FromProto(id));
    if (input == nullptr || !input->stored || input->entry.level == 0) return;
    inputs.push_back(input->stored->part);
  }
  std::vector<PartInfo> outputs;
  for (const proto::ManifestEntry& added : edit.added()) {
    const ManifestEntry entry = FromProto(added);
    if (IsMergeOutput(entry, edit)) outputs.push_back(entry.part);
  }
  for (auto& [field, updater] : field_indexes_) updater.GetIndex().InheritCoverage(inputs, outputs);
}

IndexRuns NodeIndexes::GetFieldIndexRuns(const std::string& field) const {
  const auto index = field_indexes_.find(field);
  return index == field_indexes_.end() ? nullptr : index->second.GetIndex().GetRuns();
}

PartIndex::PartList NodeIndexes::SelectListedParts(const ShardState& state, HashRange hash_range,
                                                   TimeRange time_range, const ShipmentList& list,
                                                   PartHashes& part_hashes) const {
  const auto overlaps = [&](const LivePart* part) {
    return part->entry.visible_range.Overlaps(hash_range) &&
           part->entry.part.time_range.Overlaps(time_range);
  };
  PartIndex::PartList parts;
  std::set<PartId> unrestricted_ids;
  if (!list.field.empty()) {
    for (const LivePart* part : field_indexes_.at(list.field).ListUncoveredParts(state)) {
      if (!overlaps(part)) continue;
      parts.push_back(part);
      unrestricted_ids.insert(part->entry.part.id);
    }
  }
  if (list.hashes.empty()) return parts;

  const auto add_hashes = [&](const LivePart* part, std::span<const uint64_t> hashes,
                              std::optional<BlockAddress> block) {
    if (part == nullptr || !overlaps(part) || unrestricted_ids.contains(part->entry.part.id))
      return;
    const HashRange range = part->entry.visible_range;
    const auto begin = std::ranges::lower_bound(hashes, range.first);
    const auto end = std::upper_bound(begin, hashes.end(), range.last);
    if (begin == end) return;
    std::vector<ListedShipment>& shipments = part_hashes[part->entry.part.id];
    if (shipments.empty()) parts.push_back(part);
    for (const uint64_t hash : std::span(begin, end)) shipments.push_back({hash, block});
  };
  const SearchIndex& search_index = state.GetIndex().GetSearchIndex();
  const bool has_matches = std::ranges::all_of(list.matches, &KeyMatch::has_value);
  for (const LivePart* part : has_matches ? directory_.ListUncoveredParts(state)
                                          : search_index.SelectByRanges(hash_range, time_range)) {
    add_hashes(part, list.hashes, std::nullopt);
  }
  if (!has_matches) return parts;
  DirectoryCoverage& coverage = search_index.GetCoverage();
  coverage.FollowDirectory(directory_.GetIndex());
  for (size_t index = 0; index < list.hashes.size(); ++index) {
    for (const IndexValue& value : *list.matches[index]) {
      add_hashes(coverage.FindCoveredPart(value), {&list.hashes[index], 1}, GetBlockAddress(value));
    }
  }
  return parts;
}

Status NodeIndexes::RemoveErasedValues(uint64_t purge_number) {
  // One at a time, because each rewrite needs the space of its index.
  for (auto& [field, updater] : field_indexes_) {
    RETURN_IF_ERROR(AddContext(updater.RemoveErasedValues(purge_number), "field " + field));
  }
  return OkStatus();
}

proto::IndexStatusResponse NodeIndexes::GetStatus() const {
  proto::IndexStatusResponse response;
  directory_.FillStatus(*response.add_indexes());
  for (const auto& [field, updater] : field_indexes_) {
    proto::IndexStatusResponse::Index& index = *response.add_indexes();
    index.set_field(field);
    updater.FillStatus(index);
  }
  return response;
}

}  // namespace waybill
