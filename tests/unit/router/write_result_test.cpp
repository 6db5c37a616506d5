#include "router/write/write_result.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

TEST(WriteResultTest, ErasedRowsThatAPredecessorInsertedCountOnlyAsInserted) {
  proto::WriteResponse response;
  response.set_duplicate_count(3);
  response.set_erased_count(2);
  WriteResult result;
  result.AddResponse(response, {});

  proto::WriteResponse receipt;
  receipt.set_earlier_inserted_count(2);
  result.ApplyPredecessorReceipt(receipt, {.has_unknown_outcome = true});
  EXPECT_EQ(result.inserted_count, 2);
  EXPECT_EQ(result.duplicate_count, 1);
  EXPECT_EQ(result.erased_count, 1);
}

// The receipt may be that of a piece with fewer rows, or of a later attempt.
TEST(WriteResultTest, ReceiptOfAKeyProvesNothingAboutTheRemainingDuplicates) {
  proto::WriteResponse response;
  response.set_inserted_count(2);
  response.set_earlier_inserted_count(2);
  response.set_duplicate_count(3);
  const auto count_uncertain = [&](Duration receipt_history, bool has_request_digest) {
    response.set_receipt_history_us(receipt_history / 1us);
    WriteResult result;
    result.AddResponse(response,
                       {.has_unknown_outcome = true, .has_request_digest = has_request_digest});
    return result.uncertain_count;
  };
  EXPECT_EQ(count_uncertain(5s, true), 3);
  EXPECT_EQ(count_uncertain(90s, true), 0);
  EXPECT_EQ(count_uncertain(0s, false), 0);
}

}  // namespace
}  // namespace waybill
