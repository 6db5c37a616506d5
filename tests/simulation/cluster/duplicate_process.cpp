#include "simulation/cluster/duplicate_process.h"

#include "storage/data_directory.h"
#include "storage/layout.h"
#include "storage/manifest_journal.h"

namespace waybill {
namespace {

constexpr std::string_view kAddress = "duplicate:7000";

// Gives the directory on disk the identity of the node with the same name in another cluster.
void ChangeCluster(SimulatedDisk& disk, ClusterId cluster_id) {
  DiskSnapshot snapshot = disk.TakeSnapshot();
  NodeIdentity identity =
      DataDirectory::Open(disk, kDataDirectory).value()->GetIdentity().value_or(NodeIdentity{});
  identity.cluster_id = cluster_id;
  disk.Wipe();
  WAYBILL_CHECK(DataDirectory::Open(disk, kDataDirectory)
                    .value()
                    ->WriteIdentity(identity, FormatVersions())
                    .ok());
  const std::string path = GetDataPath(kIdentityFileName);
  snapshot.files[path] = disk.TakeSnapshot().files.at(path);
  disk.RestoreSnapshot(snapshot);
}

}  // namespace

DuplicateProcess::DuplicateProcess(World& world, SimulatedCluster& cluster,
                                   ManifestChecker& manifest_checker, Verdict& verdict)
    : world_(world),
      cluster_(cluster),
      manifest_checker_(manifest_checker),
      verdict_(verdict),
      process_(world.AddProcess("duplicate")) {
  process_.SetCrashHandler([this] { node_.reset(); });
}

DuplicateProcess::~DuplicateProcess() { process_.Crash(); }

void DuplicateProcess::StartOnWrongDirectory(Server& node) {
  if (node_ != nullptr || duplicated_node_ != nullptr) return;
  const Server& other_node = DrawOtherNode(node);
  const DiskSnapshot own_files = node.process.GetDisk().TakeSnapshot();
  DiskSnapshot other_files = other_node.process.GetDisk().TakeSnapshot();
  const std::string identity_path = GetDataPath(kIdentityFileName);
  if (!own_files.files.contains(identity_path) || !other_files.files.contains(identity_path))
    return;
  SimulatedDisk& disk = process_.GetDisk();
  const ClusterId cluster_id = cluster_.GetClusterId();
  switch (world_.GetRandom().DrawIndex(3)) {
    case 0:
      disk.RestoreSnapshot(own_files);
      ChangeCluster(disk, ~cluster_id);
      expected_words_ = {fmt::format("{:016x}", cluster_id), fmt::format("{:016x}", ~cluster_id)};
      counter_name_ = "recovery.halt_on_other_cluster";
      break;
    case 1:
      disk.RestoreSnapshot(other_files);
      expected_words_ = {node.GetName(), other_node.GetName()};
      counter_name_ = "recovery.halt_on_other_node";
      break;
    default:  // Only the journals show that the files are another replica's.
      other_files.files[identity_path] = own_files.files.at(identity_path);
      disk.RestoreSnapshot(other_files);
      if (ReadManifestJournals(disk, kDataDirectory).value().empty()) return;
      expected_words_ = {node.GetName(), "shard"};
      counter_name_ = "recovery.halt_on_other_replica";
  }
  expected_disk_ = disk.TakeSnapshot();
  StartProcess(node);
}

bool DuplicateProcess::StartAsDuplicate(Server& node) {
  if (node_ != nullptr || duplicated_node_ != nullptr) return false;
  process_.GetDisk().RestoreSnapshot(
      world_.GetRandom().DrawBool(0.5) ? node.process.GetDisk().TakeSnapshot() : DiskSnapshot{});
  expected_disk_.reset();
  duplicated_node_ = &node;
  node.has_duplicate = true;
  StartProcess(node);
  return true;
}

bool DuplicateProcess::IsRegistered() const {
  const SharedTopology topology = node_ ? node_->GetRouter().GetTopology() : nullptr;
  const proto::Process* process =
      topology ? topology->FindProcessByName(original_->GetName()) : nullptr;
  return process != nullptr && process->rpc_address() == kAddress;
}

void DuplicateProcess::StopDuplicate() {
  Server* const node = std::exchange(duplicated_node_, nullptr);
  if (node == nullptr) return;
  process_.Crash();
  node->process.Crash();
  node->has_duplicate = false;
  manifest_checker_.RecordDiskWipe(*node, process_.GetDisk());
}

void DuplicateProcess::StartProcess(const Server& original) {
  spdlog::info("starting a second process named {}", original.GetName());
  original_ = &original;
  NodeOptions options = cluster_.MakeNodeOptions(original);
  options.rpc_listen_address = options.rpc_advertised_address = kAddress;
  node_ = std::make_unique<Node>(process_.GetRuntime(), std::move(options),
                                 std::bind_front(&DuplicateProcess::HandleFatalError, this));
  WAYBILL_CHECK(node_->Start().ok());
}

void DuplicateProcess::HandleFatalError(const Status& error) {
  spdlog::info("the second process exits: {}", error);
  const auto is_named = [&](const std::string& word) {
    return GetMessage(error).find(word) != std::string_view::npos;
  };
  const bool is_expected =
      expected_disk_ ? std::ranges::all_of(expected_words_, is_named) : IsSupersededError(error);
  if (!is_expected && !(original_->is_forgotten && absl::IsFailedPrecondition(error))) {
    verdict_.ReportLivenessViolation("fatal error", "the second process: {}", error);
  }
  world_.IncrementCounter(expected_disk_ ? counter_name_ : "recovery.superseded_exit");
  world_.ScheduleAfter(2ms, [this, crash_count = process_.GetCrashCount()] {
    if (process_.GetCrashCount() != crash_count) return;
    process_.Crash();
    if (expected_disk_ && process_.GetDisk().TakeSnapshot() != *expected_disk_) {
      verdict_.ReportSafetyViolation("safety stop",
                                     "a process changed a directory that is not its own");
    }
  });
}

Server& DuplicateProcess::DrawOtherNode(const Server& node) {
  std::vector<Server*> nodes = cluster_.GetNodes();
  std::erase(nodes, &node);
  return *world_.GetRandom().DrawElement(nodes);
}

}  // namespace waybill
