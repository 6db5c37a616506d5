#include "simulation/cluster/damage_injector.h"

#include <array>

#include "part/part_writer.h"
#include "storage/layout.h"
#include "storage/manifest_journal.h"

namespace waybill {
namespace {

constexpr NodeId kStrayCreatorId = 999;
constexpr std::string_view kStrayFilePrefix = "notes-";
constexpr std::array<std::string_view, 5> kDamageCounterNames = {
    "damage.inversion", "damage.truncation", "damage.emptying", "damage.removal",
    "damage.read_error"};

bool IsStrayFile(std::string_view path) {
  return ParsePartFilePath(path).value_or(PartId{}).GetCreator() == kStrayCreatorId ||
         path.find(kStrayFilePrefix) != std::string_view::npos;
}

std::string MakePart(ClusterId cluster_id, PartId id, HashRange hash_range, RowView row) {
  return EncodePart({cluster_id, id, hash_range, PartFormat()}, {&row, 1});
}

}  // namespace

DamageInjector::DamageInjector(World& world, SimulatedCluster& cluster, EventGenerator& generator,
                               ManifestChecker& manifest_checker, ReplicaChecker& replica_checker,
                               QuarantineChecker& quarantine_checker)
    : world_(world),
      random_(world.GetRandom()),
      cluster_(cluster),
      generator_(generator),
      manifest_checker_(manifest_checker),
      replica_checker_(replica_checker),
      quarantine_checker_(quarantine_checker) {}

void DamageInjector::CorruptReplicatedPart(Server& node) {
  const std::vector<PartId> ids = manifest_checker_.ListFullyReplicatedParts(node);
  if (ids.empty()) return;
  const PartId id = random_.DrawElement(ids);
  // One copy of each part at most: a replica with a corrupt file may still have an intact segment
  // record, which it no longer uses.
  if (corrupted_parts_.insert(id).second)
    DamageFiles(node, {GetPartFilePath(id)}, Damage::kInversion);
}

void DamageInjector::DamageOnePart(Server& node) {
  const std::vector<std::string> paths = ListFiles(node, kPartsDirectoryName);
  if (paths.empty()) return;
  const std::string& path = random_.DrawElement(paths);
  DamageFiles(node, {path}, random_.DrawBool(0.3) ? Damage::kReadError : DrawDamage());
}

void DamageInjector::DamageAllParts(Server& node) {
  if (random_.DrawBool(0.2)) return RemoveUnderRunningNode(node, kPartsDirectoryName);
  if (random_.DrawBool(0.5)) node.process.Crash();
  const std::vector<std::string> paths = ListFiles(node, kPartsDirectoryName);
  if (!paths.empty()) world_.IncrementCounter("damage.all_parts_damaged");
  DamageFiles(node, paths, random_.DrawBool(0.7) ? std::optional(DrawDamage()) : std::nullopt);
}

void DamageInjector::RemoveAllParts(Server& node) {
  node.process.Crash();
  const std::vector<std::string> paths = ListFiles(node, kPartsDirectoryName);
  if (!paths.empty()) world_.IncrementCounter("damage.all_parts_missing");
  DamageFiles(node, paths, Damage::kRemoval);
  DamageFiles(node, ListFiles(node, kSegmentsDirectoryName), Damage::kRemoval);
}

void DamageInjector::DamageUnderreplicatedParts(Server& node) {
  node.process.LosePower();
  const std::vector<PartId> replicated_ids = manifest_checker_.ListFullyReplicatedParts(node);
  const auto journals = ReadManifestJournals(node.process.GetDisk(), kDataDirectory);
  std::set<std::string> paths;
  for (const RecoveredJournal& journal : journals.value()) {
    for (const auto& [id, entry] : journal.manifest.GetEntries()) {
      if (std::ranges::count(replicated_ids, id) == 0) paths.insert(GetPartFilePath(id));
    }
  }
  DamageFiles(node, {paths.begin(), paths.end()},
              random_.DrawBool(0.2) ? Damage::kReadError : DrawDamage());
}

void DamageInjector::RemovePart(Server& node, PartId id) {
  node.process.Crash();
  DamageFiles(node, {GetPartFilePath(id)}, Damage::kRemoval);
}

void DamageInjector::DamageSegments(Server& node) {
  if (random_.DrawBool(0.4)) return RemoveUnderRunningNode(node, kSegmentsDirectoryName);
  DamageSomeFiles(node, kSegmentsDirectoryName, "damage.segment");
}

void DamageInjector::DamageIndexes(Server& node) {
  for (const std::string& directory : ListFiles(node, kIndexesDirectoryName)) {
    const std::vector<std::string> paths =
        ListFiles(node, directory.substr(GetDataPath("").size()));
    if (paths.empty()) continue;
    world_.IncrementCounter("damage.index");
    DamageFiles(node, {random_.DrawElement(paths)}, std::nullopt);
  }
}

void DamageInjector::DamageJournals(Server& node) {
  if (random_.DrawBool(0.4)) return RemoveUnderRunningNode(node, kManifestsDirectoryName);
  DamageSomeFiles(node, kManifestsDirectoryName, "damage.journal");
}

void DamageInjector::AddStrayFile(Server& node, bool has_operations) {
  SimulatedDisk& disk = node.process.GetDisk();
  if (manifest_checker_.GetShards().empty() ||
      !disk.ListDirectory(GetDataPath(kSegmentsDirectoryName)).ok())
    return;
  const auto& shard = random_.DrawElement(manifest_checker_.GetShards()).second;
  const PartId id = PartId::Make(kStrayCreatorId, 1, ++stray_file_count_, PartOrigin::kInsert);
  const std::string name = fmt::format("{}{}", kStrayFilePrefix, stray_file_count_);
  std::string path = GetPartFilePath(id);
  std::string bytes = "the contents of " + name;
  std::set<QuarantineReason> reasons = {QuarantineReason::kUnknown};
  // A running node examines only its parts directory, and only if it has a replica.
  bool needs_restart = !manifest_checker_.HasReplicaOn(node) || random_.DrawBool(0.3);
  switch (random_.DrawIndex(5)) {
    case 0:
      path = JoinPath(GetDataPath(kPartsDirectoryName), name);
      break;
    case 1:
      path = JoinPath(GetDataPath(kSegmentsDirectoryName), name);
      needs_restart = true;
      break;
    case 2:  // Text under a part's name is both unknown and corrupt.
      reasons.insert(QuarantineReason::kCorrupt);
      break;
    case 3: {  // Its row is not in the model, so inserting it is a violation.
      std::string row;
      AppendRow({.shipment_id = name}, row);
      bytes = MakePart(~cluster_.GetClusterId(), id, {}, RowView(row.data()));
      reasons = {QuarantineReason::kForeign};
      break;
    }
    default:
      ModelEvent& event = generator_.CreateEventInRange(shard.hash_range);
      event.is_stray = true;
      bytes = MakePart(cluster_.GetClusterId(), id, shard.hash_range, event.GetRow());
      // An operation may change the node's hash ranges before it examines the part.
      if (has_operations) {
        reasons.insert(QuarantineReason::kForeign);
      } else if (!shard.HasReplicaOn(node)) {
        reasons = {QuarantineReason::kForeign};
      }
  }
  if (needs_restart) node.process.Crash();
  spdlog::info("writing the stray file {}", path);
  world_.IncrementCounter("damage.stray_file");
  disk.OverwriteFile(path, bytes);
  quarantine_checker_.RecordStrayFile(node, std::move(path), std::move(bytes), std::move(reasons));
}

std::vector<std::string> DamageInjector::ListFiles(const Server& node,
                                                   std::string_view directory_name) {
  const std::string directory = GetDataPath(directory_name);
  std::vector<std::string> paths;
  for (const DirectoryEntry& entry :
       node.process.GetDisk().ListDirectory(directory).value_or(std::vector<DirectoryEntry>())) {
    std::string path = JoinPath(directory, entry.name);
    if (!IsStrayFile(path)) paths.push_back(std::move(path));
  }
  return paths;
}

DamageInjector::Damage DamageInjector::DrawDamage() {
  return random_.DrawChoice({Damage::kInversion, Damage::kInversion, Damage::kTruncation,
                             Damage::kEmptying, Damage::kRemoval});
}

void DamageInjector::RemoveUnderRunningNode(Server& node, std::string_view directory_name) {
  world_.IncrementCounter(fmt::format("damage.live_removal.{}", directory_name));
  const std::vector<std::string> paths = ListFiles(node, directory_name);
  DamageFiles(node, paths, Damage::kRemoval);
  SimulatedDisk& disk = node.process.GetDisk();
  const auto remaining_files = disk.ListDirectory(GetDataPath(directory_name));
  if (remaining_files.ok() && remaining_files->empty() && random_.DrawBool(0.5)) {
    world_.IncrementCounter("damage.directory_removal");
    disk.EraseDirectory(GetDataPath(directory_name));
  }
}

void DamageInjector::DamageSomeFiles(Server& node, std::string_view directory_name,
                                     std::string_view counter_name) {
  node.process.Crash();
  std::vector<std::string> paths = ListFiles(node, directory_name);
  std::erase_if(paths, [this](const std::string&) { return random_.DrawBool(0.3); });
  world_.IncrementCounter(counter_name, paths.size());
  DamageFiles(node, paths, std::nullopt);
}

void DamageInjector::DamageFiles(Server& node, const std::vector<std::string>& paths,
                                 std::optional<Damage> damage) {
  replica_checker_.CheckNoEventIsDeleted();
  DiskSnapshot snapshot = node.process.GetDisk().TakeSnapshot();
  for (const std::string& path : paths) {
    const auto file = snapshot.files.find(path);
    if (file != snapshot.files.end() && !file->second.empty()) {
      DamageFile(node, path, std::move(file->second), damage ? *damage : DrawDamage());
    }
  }
}

void DamageInjector::DamageFile(Server& node, const std::string& path, std::string bytes,
                                Damage damage) {
  const std::vector<PartId> ids = ListPartsInFile(path, bytes);
  manifest_checker_.RecordDamage(node, ids);
  for (const PartId id : ids) {
    if (damage != Damage::kInversion || IsSegmentPath(path))
      replica_checker_.RecordLostCopy(node, id);
  }
  if (const auto id = ParsePartFilePath(path); id && manifest_checker_.IsLivePartOn(node, *id)) {
    quarantine_checker_.RecordDamagedLivePart(node, *id);
  }
  // Most of a segment is padding, so the offset is moved to a byte that is in use.
  size_t offset = random_.DrawIndex(bytes.size());
  if (const size_t used_offset = bytes.find_last_not_of('\0', offset);
      IsSegmentPath(path) && used_offset != std::string::npos) {
    offset = used_offset - random_.DrawIndex(used_offset % kDiskBlockSize + 1);
  }
  const std::string_view counter_name = kDamageCounterNames.at(size_t(damage));
  spdlog::info("{} at offset {} of {} on {}", counter_name, offset, path, node.GetName());
  world_.IncrementCounter(counter_name);
  SimulatedDisk& disk = node.process.GetDisk();
  if (damage == Damage::kReadError) return disk.MakeByteUnreadable(path, offset);
  if (damage == Damage::kRemoval) return disk.EraseFile(path);
  if (damage == Damage::kInversion) return disk.CorruptByte(path, offset);
  bytes.resize(damage == Damage::kTruncation ? offset : 0);
  disk.OverwriteFile(path, std::move(bytes));
}

}  // namespace waybill
