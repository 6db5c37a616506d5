// The production coordinators and nodes, each in a simulated process.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "simulation/cluster/scenario.h"
#include "simulation/cluster/server_program.h"
#include "simulation/cluster/verdict.h"

namespace waybill {

inline constexpr const char* kBackupRoot = "/mount";

bool IsSupersededError(const Status& error);

struct Server {
  const std::string& GetName() const { return process.GetName(); }
  std::string GetAddress() const { return GetName() + ":7000"; }
  std::string GetHttpAddress() const { return GetName() + ":8080"; }
  bool IsNode() const { return log == nullptr; }
  bool IsRunning() const { return node != nullptr || coordinator != nullptr; }

  SimulatedProcess& process;
  std::string rack;
  std::unique_ptr<SimulatedLog> log;  // Only for a coordinator.
  std::unique_ptr<ServerProgram> coordinator;
  std::unique_ptr<NodeProgram> node;
  std::unique_ptr<TaskScope> client_requests = std::make_unique<TaskScope>();
  bool has_slow_clock = false;
  bool has_http_server = false;    // From its next start on.
  bool has_duplicate = false;      // Another process may register with its name.
  bool is_held_down = false;       // StartServer has no effect.
  bool is_forgotten = false;       // The log has its tombstone.
  bool is_out_of_service = false;  // The operator is about to stop or forget it.
  bool runs_previous_release = false;
};

class SimulatedCluster {
 public:
  SimulatedCluster(World& world, const Scenario& scenario, Verdict& verdict);
  ~SimulatedCluster();

  std::deque<Server>& GetServers() { return servers_; }
  // Includes the spare nodes, and the forgotten ones until RemoveForgottenNodes.
  const std::vector<Server*>& GetNodes() const { return nodes_; }
  const std::vector<Server*>& GetCoordinators() const { return coordinators_; }
  Server& GetNode(std::string_view name);
  SimulatedLogStore& GetLogStore() { return log_store_; }
  // The clock of the clients and the operator, which no fault affects.
  Clock& GetClientClock() { return client_process_.GetRuntime().clock; }
  Runtime& GetClientRuntime() { return client_process_.GetRuntime(); }
  ClusterId GetClusterId() const { return cluster_id_; }
  std::vector<std::string> GetCoordinatorAddresses() const;
  NodeOptions MakeNodeOptions(const Server& node) const;

  // It must outlive the servers that it has started.
  void SetProgramFactory(ProgramFactory& factory) { program_factory_ = &factory; }
  // Has no effect on a running server.
  void StartServer(Server& server);
  // Called during each crash, after the server's objects are destroyed.
  void SetCrashObserver(std::function<void(Server&)> observer) {
    crash_observer_ = std::move(observer);
  }
  // Repeats the Init request until it succeeds.
  Task<> InitializeCluster();
  // Omits the nodes that are forgotten or held down.
  std::vector<std::string> ListUnreadyNodes() const;
  // Also holds them down.
  void RemoveForgottenNodes();
  // Returns whether node has finished its graceful stop, after which the caller must crash it.
  static Task<bool> StopGracefully(Server& node);

  // Runs request(node) in the process of server. The result is empty if the server is down or
  // crashes first.
  template <typename Result>
  static Task<std::optional<Result>> CallNode(Server& server,
                                              std::function<Task<Result>(NodeProgram&)> request) {
    const Future<std::optional<Result>> result;
    auto reply = std::make_unique<PendingReply<Result>>(result);
    if (server.IsRunning()) {
      server.process.PostEvent(
          [&server, request = std::move(request), reply = std::move(reply)]() mutable {
            server.client_requests->Spawn(SendReply(request(*server.node), std::move(reply)));
          });
    }
    return result.TakeValue();
  }

 private:
  // Reports a lost outcome if it is destroyed without a result.
  template <typename Result>
  struct PendingReply {
    explicit PendingReply(Future<std::optional<Result>> future) : result(std::move(future)) {}
    ~PendingReply() { result.SetValue(std::nullopt); }
    Future<std::optional<Result>> result;
  };

  template <typename Result>
  static Task<> SendReply(Task<Result> task, std::unique_ptr<PendingReply<Result>> reply) {
    reply->result.SetValue(co_await task);
  }

  Server& AddServer(std::string_view role, size_t index);
  void HandleFatalError(Server& server, const Status& error);

  World& world_;
  const Scenario& scenario_;
  Verdict& verdict_;
  const ClusterId cluster_id_;
  SimulatedProcess& client_process_;
  SimulatedLogStore log_store_;
  std::function<void(Server&)> crash_observer_;
  ProgramFactory default_program_factory_;
  ProgramFactory* program_factory_ = &default_program_factory_;
  std::deque<Server> servers_;
  std::vector<Server*> nodes_;
  std::vector<Server*> coordinators_;
};

}  // namespace waybill
