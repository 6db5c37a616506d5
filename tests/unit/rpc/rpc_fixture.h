#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulation/world/world.h"

namespace waybill {

// A client, and a server that echoes rows after hop_count milliseconds. Times are simulated.
class RpcTest : public testing::Test {
 protected:
  using Reply = StatusOr<proto::TimelineResponse>;

  static constexpr Method<proto::WriteRequest, proto::TimelineResponse> kEchoMethod{1000};
  static constexpr char kAddress[] = "server:1";

  RpcTest() { StartServer(); }

  void StartServer() {
    server_.emplace(server_process_.GetRuntime());
    server_->AddMethod(kEchoMethod,
                       [this](proto::WriteRequest request) { return Echo(std::move(request)); });
    ASSERT_TRUE(server_->Listen(kAddress).ok());
  }

  Task<Reply> Echo(proto::WriteRequest request) {
    co_await SleepFor(server_process_.GetRuntime().clock, request.hop_count() * 1ms);
    ++finished_handler_count_;
    proto::TimelineResponse response;
    response.set_rows(request.rows());
    response.mutable_rows()->append(response_padding_size_, ' ');
    co_return response;
  }

  Task<Reply> CallEcho(const std::string& rows = "", Duration delay = {}, Duration timeout = 1h) {
    proto::WriteRequest request;
    request.set_rows(rows);
    request.set_hop_count(delay / 1ms);
    return client_.Call(kEchoMethod, {kAddress, recipient_node_id_}, request, timeout);
  }

  // The reference stays valid until the end of the test.
  const std::optional<Reply>& SpawnCall(Task<Reply> call) {
    scope_.Spawn(World::StoreResult(std::move(call), replies_.emplace_back()));
    return replies_.back();
  }

  StatusCode RunForCode(Task<Reply> call) {
    return world_.RunTask(std::move(call)).status().code();
  }

  size_t CountReplies(StatusCode code) const {
    return std::ranges::count_if(replies_, [&](const std::optional<Reply>& reply) {
      return reply && reply->status().code() == code;
    });
  }

  World world_;
  SimulatedProcess& client_process_ = world_.AddProcess("client");
  SimulatedProcess& server_process_ = world_.AddProcess("server");
  RpcClient client_{client_process_.GetRuntime()};
  std::optional<RpcServer> server_;
  NodeId recipient_node_id_ = 0;
  size_t response_padding_size_ = 0;
  int finished_handler_count_ = 0;
  std::deque<std::optional<Reply>> replies_;
  TaskScope scope_;
};

}  // namespace waybill
