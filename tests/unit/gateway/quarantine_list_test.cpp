#include <gmock/gmock.h>

#include <functional>
#include <string>

#include "unit/gateway/gateway_fixture.h"

namespace waybill {
namespace {

// The node has two pages of one entry each.
class QuarantineListTest : public GatewayTest {
 protected:
  QuarantineListTest() {
    store_.GetServer().AddMethod(kListQuarantineMethod,
                                 std::bind_front(&QuarantineListTest::HandleList, this));
  }

  Task<StatusOr<proto::ListQuarantineResponse>> HandleList(proto::ListQuarantineRequest request) {
    const bool is_first_page = request.after_id().empty();
    if (!is_first_page && failure_count_-- > 0) co_return absl::UnavailableError("missed a probe");
    proto::ListQuarantineResponse response;
    response.add_entries()->set_id(is_first_page ? "first" : "second");
    response.set_has_more(is_first_page);
    co_return response;
  }

  int failure_count_ = 0;  // Of the calls for the second page.
};

TEST_F(QuarantineListTest, RepeatsAFailedCallForAPage) {
  failure_count_ = 3;
  const Json body = ParseBody(SendGet("/v1/quarantine"));
  EXPECT_THAT(body.at("unreachable_nodes"), testing::IsEmpty());
  ASSERT_EQ(body.at("entries").size(), 2);
  EXPECT_EQ(body.at("entries").at(1).at("id"), "second");
}

TEST_F(QuarantineListTest, ReportsANodeWhoseCallsKeepFailing) {
  failure_count_ = 1000;
  const Json body = ParseBody(SendGet("/v1/quarantine"));
  EXPECT_EQ(body.at("unreachable_nodes").size(), 1);
  EXPECT_THAT(body.at("entries"), testing::IsEmpty());
}

TEST_F(QuarantineListTest, DeadNodesNeitherDelayEachOtherNorUseUpTheRetries) {
  constexpr int kDeadNodeCount = 48;
  constexpr Duration kClientTimeout = 10s;
  proto::Topology message = topology_->GetMessage();
  for (int index = 0; index < kDeadNodeCount; ++index) {
    proto::Process& process = *message.add_processes();
    process.set_id(message.processes_size());
    process.set_role(proto::ROLE_NODE);
    process.set_name(fmt::format("dead-{}", index));
    process.set_rpc_address(fmt::format("store:{}", 100 + index));
  }
  topology_ = std::make_shared<Topology>(message);
  failure_count_ = 3;
  const TimePoint start_time = runtime_.clock.GetTime();
  const Json body = ParseBody(SendGet("/v1/quarantine"));
  EXPECT_LT(runtime_.clock.GetTime() - start_time, kClientTimeout / 2);
  EXPECT_EQ(body.at("unreachable_nodes").size(), kDeadNodeCount);
  EXPECT_EQ(body.at("entries").size(), 2);
}

}  // namespace
}  // namespace waybill
