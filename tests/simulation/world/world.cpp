#include "simulation/world/world.h"

namespace waybill {

World::~World() {
  for (SimulatedProcess& process : processes_) process.owner_.is_halted = true;
  DropAllEvents();
}

SimulatedProcess& World::AddProcess(std::string name) {
  return processes_.emplace_back(*this, network_, std::move(name));
}

void World::CutOneWayLink(SimulatedProcess& source, SimulatedProcess& destination) {
  SimulatedNetwork::SetLinkCut(source.GetNetworkHost(), destination.GetNetworkHost(), true);
}

void World::CutLink(SimulatedProcess& first, SimulatedProcess& second) {
  CutOneWayLink(first, second);
  CutOneWayLink(second, first);
}

void World::HealLink(SimulatedProcess& first, SimulatedProcess& second) {
  SimulatedNetwork::SetLinkCut(first.GetNetworkHost(), second.GetNetworkHost(), false);
  SimulatedNetwork::SetLinkCut(second.GetNetworkHost(), first.GetNetworkHost(), false);
}

void World::IsolateProcess(SimulatedProcess& process) {
  for (SimulatedProcess& other : processes_) {
    if (&other != &process) CutLink(process, other);
  }
}

void World::HealAllLinks() {
  for (SimulatedProcess& first : processes_) {
    for (SimulatedProcess& second : processes_) HealLink(first, second);
  }
}

void World::RunFor(Duration duration) {
  std::ignore = RunUntil([] { return false; }, duration);
}

bool World::RunUntil(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = GetElapsedTime() + timeout;
  RunReadyCoroutines();
  while (!predicate()) {
    if (!RunNextEvent(deadline)) return predicate();
  }
  return true;
}

void World::RunToCompletion(Task<> task, Duration timeout) {
  TaskScope scope;
  scope.Spawn(std::move(task));
  const bool has_task_finished_within_timeout = RunUntil([&] { return scope.IsEmpty(); }, timeout);
  WAYBILL_CHECK(has_task_finished_within_timeout);
}

}  // namespace waybill
