// A single-threaded, seeded implementation of Runtime for any number of processes.
//
//   World world(/*seed=*/1);  // Declare it before the objects that use it.
//   SimulatedProcess& process = world.AddProcess("server");
//   auto server = std::make_unique<Server>(process.GetRuntime());
//   Status status = world.RunTask(server->Save("key"));
//   server.reset();
//   process.LosePower();
//   server = std::make_unique<Server>(process.GetRuntime());
//   EXPECT_TRUE(world.RunUntil([&] { return server->IsReady(); }));
//
// The defaults have small random delays and no faults. Faults are set on SimulatedProcess,
// SimulatedDisk, NetworkOptions and SimulatedLogStore (simulated_log.h).
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "simulation/world/simulated_process.h"

namespace waybill {

class World : public Scheduler {
 public:
  static constexpr Duration kDefaultTimeout = 10min;

  explicit World(uint64_t seed = 1) : Scheduler(seed), network_(*this) {}
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  SimulatedProcess& AddProcess(std::string name);

  NetworkOptions& GetNetworkOptions() { return network_.GetOptions(); }
  void SetStreamObserverFactory(StreamObserverFactory factory) {
    network_.SetObserverFactory(std::move(factory));
  }
  // Silently stalls the packets from source to destination, until the link heals.
  static void CutOneWayLink(SimulatedProcess& source, SimulatedProcess& destination);
  static void CutLink(SimulatedProcess& first, SimulatedProcess& second);
  static void HealLink(SimulatedProcess& first, SimulatedProcess& second);
  // Cuts the links to every other process, in both directions.
  void IsolateProcess(SimulatedProcess& process);
  void HealAllLinks();

  void RunFor(Duration duration);
  // Evaluates predicate after each event. Returns false if it does not hold within timeout.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& predicate,
                              Duration timeout = kDefaultTimeout);

  // Returns the result of task. Aborts if it does not finish within timeout.
  template <typename Value>
  Value RunTask(Task<Value> task, Duration timeout = kDefaultTimeout) {
    if constexpr (std::is_void_v<Value>) {
      RunToCompletion(std::move(task), timeout);
    } else {
      std::optional<Value> result;
      RunToCompletion(StoreResult(std::move(task), result), timeout);
      return std::move(*result);
    }
  }

  // For scope.Spawn(World::StoreResult(task, result)), which starts task without waiting for it.
  template <typename Value>
  static Task<> StoreResult(Task<Value> task, std::optional<Value>& result) {
    result.emplace(co_await task);
  }

 private:
  void RunToCompletion(Task<> task, Duration timeout);

  SimulatedNetwork network_;
  std::deque<SimulatedProcess> processes_;
};

}  // namespace waybill
