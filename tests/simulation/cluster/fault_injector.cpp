#include "simulation/cluster/fault_injector.h"

namespace waybill {

FaultInjector::FaultInjector(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                             ManifestChecker& manifest_checker, DamageInjector& damage,
                             DuplicateProcess& duplicate)
    : world_(world),
      random_(world.GetRandom()),
      scenario_(scenario),
      cluster_(cluster),
      manifest_checker_(manifest_checker),
      damage_(damage),
      duplicate_(duplicate) {}

void FaultInjector::StartFaults() {
  if (!scenario_.HasFaults()) return;
  StartAimedFaults();
  world_.GetNetworkOptions() = scenario_.faults.network;
  cluster_.GetLogStore().GetOptions() = scenario_.faults.log;
  for (Server& server : cluster_.GetServers()) {
    server.process.GetWorkerOptions() = scenario_.faults.workers;
  }
  has_random_faults_ = !scenario_.faults.kinds.empty();
  ScheduleNextFault();
}

void FaultInjector::StartAimedFaults() {
  is_active_ = true;
  cluster_.SetCrashObserver([this](Server& server) {
    ScheduleFaultEnd([this, &server] { cluster_.StartServer(server); });
  });
}

void FaultInjector::StopFaults() {
  spdlog::info("ending all faults");
  is_active_ = has_random_faults_ = false;
  cluster_.SetCrashObserver(nullptr);
  duplicate_.StopDuplicate();
  world_.HealAllLinks();
  world_.GetNetworkOptions() = scenario_.network;
  cluster_.GetLogStore().GetOptions() = scenario_.log;
  cluster_.GetLogStore().SetAvailable(true);
  for (Server& server : cluster_.GetServers()) {
    if (server.process.IsHalted()) server.process.Crash();
    server.process.DisarmCrash();
    server.process.Resume();
    server.process.GetWorkerOptions() = {};
    server.process.SetSlowness({});
    server.process.GetDisk().GetOptions() = scenario_.disk;
    if (server.log) server.log->SetReachable(true);
    cluster_.StartServer(server);
  }
}

void FaultInjector::DisableNode(Server& node) {
  const FaultKind kind = random_.DrawChoice(
      {FaultKind::kCrash, FaultKind::kPowerLoss, FaultKind::kPause, FaultKind::kIsolation});
  InjectServerFault(kind, node);
}

void FaultInjector::DisableCoordinators() {
  const FaultKind kind = random_.DrawChoice(
      {FaultKind::kCrash, FaultKind::kPowerLoss, FaultKind::kPause, FaultKind::kLogDisconnection});
  for (Server* server : cluster_.GetCoordinators()) InjectServerFault(kind, *server);
}

// The list of nodes can have become shorter since the scenario drew its index.
Server& FaultInjector::GetNodeOrLast(size_t index) const {
  const std::vector<Server*>& nodes = cluster_.GetNodes();
  return *nodes[std::min(index, nodes.size() - 1)];
}

bool FaultInjector::MayLoseData(const Server& node) const {
  const FaultOptions& faults = scenario_.faults;
  if (!has_random_faults_) return true;
  if (faults.damaged_node_index) return &node == &GetNodeOrLast(*faults.damaged_node_index);
  return std::ranges::count(faults.kinds, FaultKind::kCorruption) == 0;
}

void FaultInjector::CutOffServer(Server& server) {
  const size_t choice = random_.DrawIndex(server.IsNode() ? 3 : 4);
  if (choice == 3) return InjectServerFault(FaultKind::kLogDisconnection, server);
  if (choice != 0) CutLinks(server, cluster_.GetNodes());
  if (choice != 1) CutLinks(server, cluster_.GetCoordinators());
}

void FaultInjector::ScheduleNextFault() {
  world_.ScheduleAfter(random_.DrawDuration({1us, 2 * scenario_.faults.mean_interval}), [this] {
    if (!has_random_faults_) return;
    InjectFault(random_.DrawElement(scenario_.faults.kinds));
    ScheduleNextFault();
  });
}

void FaultInjector::InjectFault(FaultKind kind) {
  world_.IncrementCounter(fmt::format("fault.{}", GetFaultName(kind)));
  switch (kind) {
    case FaultKind::kMultiplePowerLoss:
    case FaultKind::kTotalPowerLoss:
      for (Server& server : cluster_.GetServers()) {
        if (kind == FaultKind::kTotalPowerLoss || random_.DrawBool(0.4)) {
          InjectServerFault(FaultKind::kPowerLoss, server);
        }
      }
      return;
    case FaultKind::kPartition:
      return PartitionServers();
    case FaultKind::kLogOutage:
      spdlog::info("fault: log_outage");
      cluster_.GetLogStore().SetAvailable(false);
      return ScheduleFaultEnd([this] { cluster_.GetLogStore().SetAvailable(true); });
    case FaultKind::kLogDisconnection:
      return InjectServerFault(kind, *random_.DrawElement(cluster_.GetCoordinators()));
    case FaultKind::kCrashInsideJob:
    case FaultKind::kSlowDisk:
    case FaultKind::kDiskErrors:
    case FaultKind::kFullDisk:
    case FaultKind::kStrayFile:
    case FaultKind::kWrongDirectory:
      return InjectServerFault(kind, *random_.DrawElement(cluster_.GetNodes()));
    case FaultKind::kDiskWipe:
    case FaultKind::kDiskRollback:
    case FaultKind::kCorruption:
    case FaultKind::kPartDamage:
    case FaultKind::kAllPartsMissing:
    case FaultKind::kAllPartsDamaged:
    case FaultKind::kSegmentDamage:
    case FaultKind::kJournalDamage:
    case FaultKind::kDuplicateProcess: {
      const std::vector<Server*>& nodes = cluster_.GetNodes();
      const size_t index =
          scenario_.faults.damaged_node_index.value_or(random_.DrawIndex(nodes.size()));
      return InjectServerFault(kind, GetNodeOrLast(index));
    }
    case FaultKind::kCoordinatorOutage:
      return DisableCoordinators();
    default:
      return InjectServerFault(kind, DrawServer());
  }
}

void FaultInjector::InjectServerFault(FaultKind kind, Server& server) {
  spdlog::info("fault: {} of {}", GetFaultName(kind), server.GetName());
  SimulatedProcess& process = server.process;
  switch (kind) {
    case FaultKind::kCrash:
      return process.Crash();
    case FaultKind::kPowerLoss:
      return process.LosePower();
    case FaultKind::kCrashInsideJob: {
      const uint64_t skipped_count = random_.DrawIndex(30);
      return process.ArmCrash(skipped_count,
                              random_.DrawChoice({CrashKind::kProcess, CrashKind::kPowerLoss}));
    }
    case FaultKind::kPause:
      if (server.IsRunning()) process.Pause();
      return ScheduleFaultEnd([&process] { process.Resume(); });
    case FaultKind::kSlowMachine:
      process.SetSlowness(random_.DrawChoice<MachineSlowness>({{.send_delay = 20ms},
                                                               {.send_delay = 100ms},
                                                               {.loss_probability = 0.03},
                                                               {.bytes_per_second = 100'000},
                                                               {.sync_delay = 100ms},
                                                               {.cpu_share = 1.0 / 7}}));
      // Most faults end before a role can move, so half of these last until StopFaults.
      if (random_.DrawBool(0.5)) ScheduleFaultEnd([&process] { process.SetSlowness({}); });
      return;
    case FaultKind::kLinkCut:
      return CutLinks(server, {&DrawServer()});
    case FaultKind::kOneWayLinkCut: {
      SimulatedProcess& destination = DrawServer().process;
      if (&destination == &process) return;
      spdlog::info("cutting the link to {}", destination.GetName());
      World::CutOneWayLink(process, destination);
      return ScheduleFaultEnd([&process, &destination] { World::HealLink(process, destination); });
    }
    case FaultKind::kIsolation:
      // A node that loses only the coordinators, or only its peers, is the harder case.
      if (!is_active_ || random_.DrawBool(0.7)) CutLinks(server, cluster_.GetNodes());
      if (random_.DrawBool(0.7)) CutLinks(server, cluster_.GetCoordinators());
      return;
    case FaultKind::kConnectionReset:
      return process.GetNetworkHost().ResetConnections();
    case FaultKind::kLogDisconnection:
      server.log->SetReachable(false);
      return ScheduleFaultEnd([&server] { server.log->SetReachable(true); });
    case FaultKind::kWallClockJump:
      return process.SetWallClockError(random_.DrawDuration({-10'000h, 10'000h}));
    default:
      return InjectDiskFault(kind, server);
  }
}

void FaultInjector::InjectDiskFault(FaultKind kind, Server& node) {
  SimulatedDisk& disk = node.process.GetDisk();
  DiskOptions& options = disk.GetOptions();
  switch (kind) {
    case FaultKind::kSlowDisk: {
      DurationRange& delay = node.process.GetWorkerOptions().disk_delay;
      delay = {1ms, random_.DrawChoice<Duration>({20ms, 500ms})};
      return ScheduleFaultEnd([&delay] { delay = {}; });
    }
    case FaultKind::kDiskErrors:
      if (random_.DrawBool(0.3)) {
        world_.IncrementCounter("disk.read_outage");
        options.read_error =
            MakeError(random_.DrawChoice({StatusCode::kInternal, StatusCode::kUnknown,
                                          StatusCode::kResourceExhausted}),
                      "{}", SimulatedDisk::kIoErrorMessage);
        return ScheduleFaultEnd([&options] { options.read_error = OkStatus(); });
      }
      options.io_error_probability = random_.DrawChoice({0.02, 0.2, 1.0});
      return ScheduleFaultEnd([&options] { options.io_error_probability = 0; });
    case FaultKind::kFullDisk:
      options.capacity_bytes = disk.GetUsedBytes() * random_.DrawInteger(80, 105) / 100;
      return ScheduleFaultEnd(
          [&options] { options.capacity_bytes = DiskOptions().capacity_bytes; });
    case FaultKind::kStrayFile:
      return damage_.AddStrayFile(node, scenario_.HasOperations());
    case FaultKind::kWrongDirectory:
      return duplicate_.StartOnWrongDirectory(node);
    default:
      return InjectDataLoss(kind, node);
  }
}

void FaultInjector::InjectDataLoss(FaultKind kind, Server& node) {
  switch (kind) {
    case FaultKind::kDiskWipe:
      ReplaceDisk(node, {});
      return;
    case FaultKind::kDiskRollback:
      return ScheduleFaultEnd([this, &node, snapshot = node.process.GetDisk().TakeSnapshot()] {
        if (has_random_faults_) ReplaceDisk(node, snapshot);
      });
    case FaultKind::kCorruption:
      return damage_.CorruptReplicatedPart(node);
    case FaultKind::kPartDamage:
      return damage_.DamageOnePart(node);
    case FaultKind::kAllPartsMissing:
      return damage_.RemoveAllParts(node);
    case FaultKind::kAllPartsDamaged:
      return damage_.DamageAllParts(node);
    case FaultKind::kSegmentDamage:
      return damage_.DamageSegments(node);
    case FaultKind::kJournalDamage:
      damage_.DamageIndexes(node);
      return damage_.DamageJournals(node);
    default:
      WAYBILL_CHECK(kind == FaultKind::kDuplicateProcess);
      if (duplicate_.StartAsDuplicate(node))
        ScheduleFaultEnd([this] { duplicate_.StopDuplicate(); });
  }
}

void FaultInjector::PartitionServers() {
  std::vector<Server*> first_side;
  std::vector<Server*> second_side;
  for (Server& server : cluster_.GetServers()) {
    (random_.DrawBool(0.5) ? first_side : second_side).push_back(&server);
  }
  for (Server* server : first_side) CutLinks(*server, second_side);
}

bool FaultInjector::ReplaceDisk(Server& node, const DiskSnapshot& contents) {
  if (!manifest_checker_.CanWipeDisk(node)) return false;
  spdlog::info("replacing the disk of {} with {} files", node.GetName(), contents.files.size());
  world_.IncrementCounter(contents.files.empty() ? "disk.wiped" : "disk.rolled_back");
  if (!has_random_faults_ || !node.IsRunning() || random_.DrawBool(0.6)) {
    node.process.LosePower();
  } else {
    world_.IncrementCounter("disk.mounted_over");
  }
  manifest_checker_.RecordDiskWipe(node, node.process.GetDisk());
  node.process.GetDisk().RestoreSnapshot(contents);
  return true;
}

void FaultInjector::CutLinks(Server& server, const std::vector<Server*>& peers) {
  for (Server* peer : peers) {
    if (peer == &server) continue;
    spdlog::info("cutting the link between {} and {}", server.GetName(), peer->GetName());
    World::CutLink(server.process, peer->process);
  }
  ScheduleFaultEnd([&server, peers] {
    spdlog::info("healing links of {}", server.GetName());
    for (Server* peer : peers) World::HealLink(server.process, peer->process);
  });
}

void FaultInjector::ScheduleFaultEnd(Callback end_fault) {
  if (!is_active_) return;
  const Duration max_duration = random_.DrawBool(0.2) ? 20ms : scenario_.faults.max_duration;
  world_.ScheduleAfter(random_.DrawDuration({1ms, max_duration}),
                       [this, end_fault = std::move(end_fault)]() mutable {
                         if (is_active_) end_fault();
                       });
}

Server& FaultInjector::DrawServer() {
  return *random_.DrawElement(random_.DrawBool(0.7) ? cluster_.GetNodes()
                                                    : cluster_.GetCoordinators());
}

}  // namespace waybill
