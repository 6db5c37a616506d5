#include "simulation/cluster/server_program.h"

#include "support/event_count.h"

#include "simulation/cluster/simulated_cluster.h"

namespace waybill {
namespace {

class CurrentNode final : public NodeProgram {
 public:
  CurrentNode(Server& server, NodeOptions options, FatalErrorHandler on_fatal_error)
      : node_(server.process.GetRuntime(), std::move(options), std::move(on_fatal_error)) {}

  Router& GetRouter() { return node_.GetRouter(); }

  Status Start() override { return node_.Start(); }
  Task<> Stop() override { return node_.Stop(); }
  bool IsReady() const override { return node_.IsReady(); }
  int64_t GetCutoff() override {
    const SharedTopology& topology = node_.GetRouter().GetTopology();
    return topology == nullptr ? kNoCutoff : topology->GetCutoff();
  }
  Task<WriteResult> WriteRows(std::string rows) override {
    return node_.GetRouter().WriteRows(std::move(rows));
  }
  Task<StatusOr<proto::TimelineResponse>> ReadTimeline(proto::TimelineRequest request) override {
    return node_.GetRouter().ReadTimeline(std::move(request));
  }
  Task<StatusOr<std::string>> ReadLatestRows(proto::LatestRequest request) override {
    return node_.GetRouter().ReadLatestRows(std::move(request));
  }
  Task<StatusOr<proto::ExportResponse>> ReadExportPage(proto::ExportRequest request) override {
    return node_.GetRouter().ReadExportPage(std::move(request));
  }
  Task<StatusOr<uint64_t>> CountEvents(proto::ReadOptions options) override {
    return waybill::CountEvents(node_.GetRouter(), std::move(options));
  }
  Task<StatusOr<proto::ClusterStatusResponse>> GetClusterStatus() override {
    return node_.GetRouter().GetClusterStatus();
  }

 private:
  Node node_;
};

class CurrentCoordinator final : public ServerProgram {
 public:
  CurrentCoordinator(Server& server, CoordinatorOptions options, FatalErrorHandler on_fatal_error)
      : coordinator_(server.process.GetRuntime(), *server.log, std::move(options),
                     std::move(on_fatal_error)) {}

  Status Start() override { return coordinator_.Start(); }
  Task<> Stop() override { return coordinator_.Stop(); }

 private:
  Coordinator coordinator_;
};

}  // namespace

Router& GetNodeRouter(NodeProgram& program) {
  return dynamic_cast<CurrentNode&>(program).GetRouter();
}

std::unique_ptr<NodeProgram> ProgramFactory::CreateNode(Server& server, NodeOptions options,
                                                        FatalErrorHandler on_fatal_error) {
  return std::make_unique<CurrentNode>(server, std::move(options), std::move(on_fatal_error));
}

std::unique_ptr<ServerProgram> ProgramFactory::CreateCoordinator(Server& server,
                                                                 CoordinatorOptions options,
                                                                 FatalErrorHandler on_fatal_error) {
  return std::make_unique<CurrentCoordinator>(server, std::move(options),
                                              std::move(on_fatal_error));
}

}  // namespace waybill
