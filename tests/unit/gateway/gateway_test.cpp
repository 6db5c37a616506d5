// Routing, probes, request metrics and error responses.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/endpoints.h"
#include "unit/gateway/gateway_fixture.h"

namespace waybill {
namespace {

using testing::HasSubstr;

TEST_F(GatewayTest, CountsRequestsByEndpointAlsoIfTheirHeaderIsRefused) {
  ParseBody(IngestLines(MakeLines(5, 5)));
  ParseBody(SendGet("/v1/shipments/latest/events?limit=1"));
  ParseBody(SendPost("/v1/shipments/latest", R"({"shipment_ids": ["a"]})"));
  SendGet("/v1/events/of/a/user's/text");
  client_->SendRequest("POST /v1/events HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n");
  client_.emplace(world_, client_process_, "gateway:80");
  const std::string text = SendGet("/metrics").body();
  for (const char* const labels :
       {R"("ingest",code="200")", R"("timeline",code="200")", R"("latest",code="200")",
        R"("other",code="404")", R"("ingest",code="413")"}) {
    EXPECT_THAT(text,
                HasSubstr(fmt::format("waybill_http_requests_total{{endpoint={}}} 1\n", labels)));
  }
  EXPECT_THAT(text, HasSubstr("waybill_events_total{outcome=\"inserted\"} 5\n"));
}

TEST_F(GatewayTest, AnswersProbesWithoutATopology) {
  ParseBody(SendGet("/readyz"));
  is_ready_ = false;
  GetErrorMessage(SendGet("/readyz"), 503);
  topology_.reset();
  ParseBody(SendGet("/healthz"));
  GetErrorMessage(IngestLines(MakeLine("a", 0)), 503);
  // Without the cluster's keys, the node refuses the header and ends the connection.
  client_.emplace(world_, client_process_, "gateway:80");
  GetErrorMessage(SendGet("/v1/shipments/a/events"), 503);
}

TEST_F(GatewayTest, ExplainsWrongPathsAndMethods) {
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/event"), 404), HasSubstr("POST /v1/events"));
  const ParsedResponse response = SendGet("/v1/events");
  EXPECT_THAT(GetErrorMessage(response, 405), HasSubstr("use POST"));
  EXPECT_EQ(response["Allow"], "POST");
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/parts"), 400), HasSubstr("shard"));
  EXPECT_THAT(GetErrorMessage(SendGet("/v1/parts?shard=9"), 404), HasSubstr("shard 9"));
  EXPECT_THAT(SendGet("/v1/cluster").body(), testing::HasSubstr(R"("coordinator_error":"coord)"));
}

TEST(ErrorResponseTest, ReportsCorruptionAndIoErrorsAsInternal) {
  EXPECT_EQ(MakeErrorResponse(absl::DataLossError("checksum")).status_code, 500);
  EXPECT_EQ(MakeErrorResponse(absl::InternalError("read")).status_code, 500);
  EXPECT_EQ(MakeErrorResponse(absl::DeadlineExceededError("timeout")).status_code, 503);
}

}  // namespace
}  // namespace waybill
