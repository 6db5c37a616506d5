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

}  // namespace
}  // namespace waybill
