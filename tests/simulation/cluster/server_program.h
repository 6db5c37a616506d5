// What the simulator calls in a server's process, so that the code may be that of any release.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "coordinator/coordinator.h"
#include "node/node.h"

namespace waybill {

struct Server;

using FatalErrorHandler = std::function<void(Status)>;

// The methods are those of Coordinator and Node. Destruction is equivalent to a crash.
class ServerProgram {
 public:
  virtual ~ServerProgram() = default;

  virtual Status Start() = 0;
  virtual Task<> Stop() = 0;
};

// Adds the methods of the node's Router.
class NodeProgram : public ServerProgram {
 public:
  virtual bool IsReady() const = 0;
  // kNoCutoff until the node has a topology.
  virtual int64_t GetCutoff() = 0;
  virtual Task<WriteResult> WriteRows(std::string rows) = 0;
  virtual Task<StatusOr<proto::TimelineResponse>> ReadTimeline(proto::TimelineRequest request) = 0;
  virtual Task<StatusOr<std::string>> ReadLatestRows(proto::LatestRequest request) = 0;
  virtual Task<StatusOr<proto::ExportResponse>> ReadExportPage(proto::ExportRequest request) = 0;
  virtual Task<StatusOr<uint64_t>> CountEvents(proto::ReadOptions options) = 0;
  virtual Task<StatusOr<proto::ClusterStatusResponse>> GetClusterStatus() = 0;
};

// program must run the current code.
Router& GetNodeRouter(NodeProgram& program);

// Creates the program for each start of a server. This base class uses the current code.
class ProgramFactory {
 public:
  virtual ~ProgramFactory() = default;

  virtual std::unique_ptr<NodeProgram> CreateNode(Server& server, NodeOptions options,
                                                  FatalErrorHandler on_fatal_error);
  virtual std::unique_ptr<ServerProgram> CreateCoordinator(Server& server,
                                                           CoordinatorOptions options,
                                                           FatalErrorHandler on_fatal_error);
};

}  // namespace waybill
