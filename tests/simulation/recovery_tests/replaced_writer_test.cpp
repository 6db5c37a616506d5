// A writer that has not noticed its replacement lacks the erasures that its successor has stored.
#include <string>

#include "event/erasure.h"
#include "manifest/proto_conversion.h"
#include "simulation/recovery_tests/operation_fixture.h"

namespace waybill {
namespace {

class ReplacedWriterTest : public OperationFixture {
 protected:
  ReplacedWriterTest() {
    StopLoad();
    RefreshTopology();
    const HashRange range = FromProto(topology_.shards(0).hash_range());
    for (int index = 0; !range.Contains(HashShipmentId(shipment_id_)); ++index) {
      shipment_id_ = fmt::format("W{}", index);
    }
  }

  std::string MakeRow(int64_t offset_us) const {
    std::string row;
    AppendRow({.shipment_id = shipment_id_, .time_us = kSimulatedEpochUs + offset_us}, row);
    return row;
  }

  StatusOr<proto::WriteResponse> WriteRows(const Server& node, std::string rows) {
    proto::WriteRequest request;
    *request.mutable_hash_range() = topology_.shards(0).hash_range();
    request.set_rows(std::move(rows));
    return CallNode(kWriteMethod, node, request);
  }

  static void SetLinksCut(Server& left, Server& right, bool is_cut) {
    NetworkHost& left_host = left.process.GetNetworkHost();
    NetworkHost& right_host = right.process.GetNetworkHost();
    SimulatedNetwork::SetLinkCut(left_host, right_host, is_cut);
    SimulatedNetwork::SetLinkCut(right_host, left_host, is_cut);
  }

  // The old writer keeps its link to the third replica, and so its quorum.
  void ExpectErasedCount(const std::string& new_rows) {
    const std::vector<Server*> replicas = ListReplicas(0);
    const std::string row = MakeRow(0);
    RunFor(5s);
    ASSERT_EQ(WriteRows(*replicas[0], row).status(), OkStatus());
    const auto set_cuts = [&](bool is_cut) {
      SetLinksCut(*replicas[0], *replicas[1], is_cut);
      for (Server* coordinator : cluster_.GetCoordinators()) {
        SetLinksCut(*replicas[0], *coordinator, is_cut);
      }
    };
    set_cuts(true);
    std::string erasure_row;
    AppendErasureRow(Erasure::MakeRetraction(RowView(row.data())), erasure_row);
    for (int attempt = 0; !WriteRows(*replicas[1], erasure_row).ok(); ++attempt) {
      ASSERT_LT(attempt, 100);
      RunFor(20ms);
    }
    set_cuts(false);
    StatusOr<proto::WriteResponse> response = WriteRows(*replicas[0], row + new_rows);
    for (int attempt = 0; !response.ok(); ++attempt) {
      ASSERT_LT(attempt, 100);
      RunFor(50ms);
      response = WriteRows(*replicas[0], row + new_rows);
    }
    EXPECT_EQ(response->erased_count(), 1);
  }

  std::string shipment_id_ = "W";
};

TEST_P(ReplacedWriterTest, CountsAResendAsErased) { ExpectErasedCount(""); }

TEST_P(ReplacedWriterTest, CountsAResendBesideANewEventAsErased) { ExpectErasedCount(MakeRow(1)); }

INSTANTIATE_TEST_SUITE_P(Seeds, ReplacedWriterTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace waybill
