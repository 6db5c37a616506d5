#include "manifest/crowded_host.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

TEST(CrowdedHostTest, CountsOnlyTheNodesWithTheSameHost) {
  proto::Topology message;
  const auto add_process = [&](proto::Role role, const std::string& address) {
    proto::Process& process = *message.add_processes();
    process.set_id(message.processes_size());
    process.set_role(role);
    process.set_rpc_address(address);
  };
  add_process(proto::ROLE_NODE, "[fd00::1]:7000");
  add_process(proto::ROLE_NODE, "[fd00::1]:7001");
  add_process(proto::ROLE_NODE, "[fd00::2]:7000");
  add_process(proto::ROLE_COORDINATOR, "[fd00::1]:7002");
  add_process(proto::ROLE_REMOVED, "[fd00::1]:7003");
  const Topology topology(message);

  EXPECT_EQ(CountNodesOnSameHost(topology, 1), 2);
  EXPECT_EQ(CountNodesOnSameHost(topology, 3), 1);
  EXPECT_EQ(CountNodesOnSameHost(topology, 9), 0);
}

}  // namespace
}  // namespace waybill
