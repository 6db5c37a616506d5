#include "cli/client/operation_text.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "common/bytes.h"
#include "gateway/json/operation_json.h"

namespace waybill {
namespace {

using testing::HasSubstr;

class OperationTextTest : public testing::Test {
 protected:
  // The second of two moves is running.
  OperationTextTest() {
    operation_.set_id(5);
    operation_.mutable_spec()->set_kind(proto::OPERATION_KIND_DRAIN_NODE);
    operation_.mutable_spec()->set_node_name("a");
    for (const char* description : {"first move", "second move"}) {
      operation_.add_steps()->set_byte_count(50 * kMiB);
      status_.add_step_descriptions(description);
    }
    operation_.mutable_steps(0)->set_is_done(true);
    status_.set_activity("seeding");
    status_.set_copied_byte_count(60 * kMiB);
    status_.set_remaining_byte_count(40 * kMiB);
    status_.set_bytes_per_second(512 * kKiB);
  }

  proto::OperationStatus status_;
  proto::Operation& operation_ = *status_.mutable_operation();
};

TEST_F(OperationTextTest, ProgressHasStepBytesRateAndTime) {
  EXPECT_EQ(FormatOperationProgress(RenderOperation(status_)),
            "step 2 of 2, 60.0 MiB of 100.0 MiB, 512.0 KiB/s, 1m20s remaining: seeding");
}

TEST_F(OperationTextTest, StalledTransferHasNoEstimate) {
  status_.set_bytes_per_second(0);
  EXPECT_EQ(RenderOperation(status_).at("remaining_seconds"), nullptr);
  EXPECT_EQ(FormatOperationProgress(RenderOperation(status_)),
            "step 2 of 2, 60.0 MiB of 100.0 MiB, 0 B/s: seeding");
}

TEST_F(OperationTextTest, FailureShowsItsEscapedCause) {
  operation_.set_state(proto::OPERATION_STATE_FAILED);
  operation_.set_error("full\x1b[2J");
  EXPECT_THAT(FormatOperation(RenderOperation(status_)),
              HasSubstr("Operation 5 (drain_node a) has failed: full\\u001b[2J.\n"));
}

TEST_F(OperationTextTest, PlanSumsItsSteps) {
  operation_.clear_id();
  const std::string text = FormatOperation(RenderOperation(status_));
  EXPECT_THAT(text, HasSubstr("second move"));
  EXPECT_THAT(text, HasSubstr("2 steps and copy 100.0 MiB"));
}

}  // namespace
}  // namespace waybill
