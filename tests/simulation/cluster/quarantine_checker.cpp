#include "simulation/cluster/quarantine_checker.h"

#include "storage/layout.h"

namespace waybill {
namespace {

constexpr std::string_view kDataSuffix = ".data";

std::string GetEntryPath(std::string_view entry_id, std::string_view suffix) {
  return JoinPath(GetDataPath(kQuarantineDirectoryName), entry_id).append(suffix);
}

std::optional<std::string_view> ParseEntryId(std::string_view path) {
  static const std::string kPrefix = GetEntryPath("", "");
  if (!path.starts_with(kPrefix)) return std::nullopt;
  return RemoveSuffix(path.substr(kPrefix.size()), kDataSuffix);
}

// A power loss may keep any subset of the sectors that were unsynced when the file was moved.
bool IsUnchanged(std::string_view bytes, std::string_view durable_bytes,
                 std::string_view cached_bytes) {
  if (bytes == durable_bytes || bytes == cached_bytes) return true;
  if (bytes.size() != durable_bytes.size() || bytes.size() != cached_bytes.size()) return false;
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (bytes[index] != durable_bytes[index] && bytes[index] != cached_bytes[index]) return false;
  }
  return true;
}

}  // namespace

QuarantineChecker::QuarantineChecker(World& world, const Scenario& scenario,
                                     SimulatedCluster& cluster,
                                     const ManifestChecker& manifest_checker, Verdict& verdict)
    : world_(world),
      scenario_(scenario),
      cluster_(cluster),
      manifest_checker_(manifest_checker),
      verdict_(verdict) {
  for (Server* node : cluster.GetNodes()) {
    node->process.GetDisk().SetMoveObserver(
        std::bind_front(&QuarantineChecker::HandleMove, this, std::cref(*node)));
  }
}

QuarantineChecker::~QuarantineChecker() {
  for (Server& server : cluster_.GetServers()) server.process.GetDisk().SetMoveObserver(nullptr);
}

void QuarantineChecker::CheckEntries() {
  for (const Server* node : cluster_.GetNodes()) {
    const FileMap files = node->process.GetDisk().GetDurableFiles();
    CheckKnownEntries(*node, files);
    AddNewEntries(*node, files);
    CheckStrayFiles(*node, files);
  }
}

void QuarantineChecker::RecordStrayFile(const Server& node, std::string path, std::string bytes,
                                        std::set<QuarantineReason> reasons) {
  GetState(node).stray_files.push_back({std::move(path), std::move(bytes), std::move(reasons)});
}

void QuarantineChecker::RecordDamagedLivePart(const Server& node, PartId id) {
  GetState(node).damaged_parts.insert(id);
}

QuarantineChecker::NodeState& QuarantineChecker::GetState(const Server& node) {
  NodeState& state = nodes_[node.GetName()];
  const uint64_t restore_count = node.process.GetDisk().GetRestoreCount();
  if (state.restore_count != restore_count) state = {.restore_count = restore_count};
  return state;
}

void QuarantineChecker::CheckKnownEntries(const Server& node, const FileMap& files) {
  std::erase_if(GetState(node).entries, [&](const auto& item) {
    const auto& [id, entry] = item;
    const auto file = files.find(GetEntryPath(id, kDataSuffix));
    const bool may_be_purged = purge_requests_.contains({node.GetName(), id});
    if (file == files.end() && may_be_purged) {
      purge_requests_.erase({node.GetName(), id});
      world_.IncrementCounter("quarantine.purged");
    } else if (file == files.end() || !IsUnchanged(file->second, entry.bytes, entry.cached_bytes)) {
      verdict_.ReportSafetyViolation("quarantine", "{} {} entry {}", node.GetName(),
                                     file == files.end() ? "lost" : "changed", id);
    } else if (!may_be_purged && !FindQuarantineRecord(files, id)) {
      verdict_.ReportSafetyViolation("quarantine", "{} lost the reason of entry {}", node.GetName(),
                                     id);
    }
    return file == files.end();
  });
}

void QuarantineChecker::AddNewEntries(const Server& node, const FileMap& files) {
  EntryMap& entries = GetState(node).entries;
  for (const auto& [path, bytes] : files) {
    const auto id = ParseEntryId(path);
    if (!id || entries.contains(std::string(*id)) || !node.process.GetDisk().HasSyncedEntry(path))
      continue;
    const auto record = FindQuarantineRecord(files, *id);
    if (!record) {
      verdict_.ReportSafetyViolation("quarantine", "entry {} of {} has no reason", *id,
                                     node.GetName());
      return;
    }
    const auto reason = QuarantineReason(record->reason());
    world_.IncrementCounter(fmt::format("quarantine.{}", GetQuarantineReasonName(reason)));
    if (reason == QuarantineReason::kCorrupt && NamesIoError(*record)) {
      verdict_.ReportSafetyViolation(
          "quarantine", "{} calls entry {} corrupt because of an I/O error", node.GetName(), *id);
    }
    const PartId part_id = FromProto(record->part_id());
    const SimulatedDisk& disk = node.process.GetDisk();
    const bool may_be_unsynced = unsynced_moves_.contains({node.GetName(), path});
    entries[std::string(*id)] = {
        .bytes = std::string(bytes),
        .cached_bytes = std::string(may_be_unsynced ? disk.GetCachedContents(path) : bytes),
        .part_id = part_id,
        .awaits_refetch =
            reason == QuarantineReason::kCorrupt && manifest_checker_.WasDamaged(node, part_id)};
  }
  for (auto& [id, entry] : entries) {
    if (!entry.awaits_refetch) continue;
    const auto file = files.find(GetPartFilePath(entry.part_id));
    const auto* const part = manifest_checker_.FindCommittedPart(entry.part_id);
    if (file == files.end() || part == nullptr || file->second != part->bytes) continue;
    entry.awaits_refetch = false;
    world_.IncrementCounter("recovery.refetch_after_corruption");
  }
}

void QuarantineChecker::CheckStrayFiles(const Server& node, const FileMap& files) {
  NodeState& state = GetState(node);
  std::erase_if(state.stray_files, [&](const StrayFile& stray) {
    const auto is_copy = [&](const auto& file) {
      return file.second == stray.bytes && (file.first == stray.path || ParseEntryId(file.first));
    };
    const auto file = std::ranges::find_if(files, is_copy);
    if (file == files.end()) {
      // A stray part has one row.
      const std::optional<std::string> rows = DecodePartRows(stray.bytes);
      if (rows && manifest_checker_.HasExpired(RowView(rows->data()))) return true;
      verdict_.ReportSafetyViolation("quarantine", "{} deleted or changed {}", node.GetName(),
                                     stray.path);
      return true;
    }
    const auto id = ParseEntryId(file->first);
    if (!id || !state.entries.contains(std::string(*id))) return false;
    const proto::QuarantineRecord record =
        FindQuarantineRecord(files, *id).value_or(proto::QuarantineRecord());
    const auto reason = QuarantineReason(record.reason());
    // A node cannot classify a file that it cannot read, and the entry must then say so.
    if (!stray.reasons.contains(reason) && !NamesIoError(record)) {
      verdict_.ReportSafetyViolation("quarantine", "{} quarantined {} as {}", node.GetName(),
                                     stray.path, GetQuarantineReasonName(reason));
    }
    return true;
  });
}

void QuarantineChecker::HandleMove(const Server& node, const std::string& source_path,
                                   const std::string& target_path, std::string_view bytes) {
  // A node syncs a file before it moves it, unless that call fails.
  if (ParseEntryId(target_path) && node.process.GetDisk().HasHadIoError(source_path)) {
    unsynced_moves_.emplace(node.GetName(), target_path);
  }
  if (IsSegmentPath(source_path) && IsSegmentPath(target_path)) {
    world_.IncrementCounter("recovery.segment_recycling");
  }
  // Only a spill gives a small insert part a file.
  if (const auto id = ParsePartFilePath(target_path);
      id && id->GetOrigin() == PartOrigin::kInsert &&
      bytes.size() <= scenario_.node.store.max_segment_part_bytes) {
    world_.IncrementCounter("recovery.spill");
  }
  const auto id = ParsePartFilePath(source_path);
  if (id && target_path.empty() && GetState(node).damaged_parts.contains(*id) &&
      manifest_checker_.IsLivePartOn(node, *id) &&
      bytes != manifest_checker_.FindCommittedPart(*id)->bytes) {
    verdict_.ReportSafetyViolation("quarantine", "{} deleted its damaged copy of the live part {}",
                                   node.GetName(), *id);
  }
}

}  // namespace waybill
