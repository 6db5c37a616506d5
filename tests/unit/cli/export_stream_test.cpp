#include "cli/client/export_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/cursor.h"
#include "http/http_server.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

constexpr size_t kLineCount = 20;

std::string MakeLine(size_t index) {
  return fmt::format(
      R"({{"shipment_id":"s{}","event_time":"2026-01-01T00:00:00Z","status":"in_transit"}})",
      index);
}

std::string MakeLines(size_t first_index) {
  std::string lines;
  for (size_t index = first_index; index < kLineCount; ++index) lines += MakeLine(index) + '\n';
  return lines;
}

// Sends its text a few bytes at a time, and then ends with its status.
class TextStream final : public BodyStream {
 public:
  TextStream(Clock& clock, std::string text, Status end_status, size_t empty_chunk_count)
      : clock_(clock),
        text_(std::move(text)),
        end_status_(std::move(end_status)),
        empty_chunk_count_(empty_chunk_count) {}

  Task<StatusOr<std::optional<std::string>>> ReadChunk() override {
    co_await SleepFor(clock_, 50ms);
    if (offset_ < 100 && read_count_++ % (empty_chunk_count_ + 1) < empty_chunk_count_)
      co_return std::string();
    if (offset_ < text_.size()) co_return text_.substr(std::exchange(offset_, offset_ + 37), 37);
    CO_RETURN_IF_ERROR(end_status_);
    co_return std::nullopt;
  }

 private:
  Clock& clock_;
  std::string text_;
  Status end_status_;
  size_t empty_chunk_count_;  // Before each of the first pieces.
  size_t read_count_ = 0;
  size_t offset_ = 0;
};

// As a node that waits page_duration for one page, which fails unless lines is set.
class StalledStream final : public BodyStream {
 public:
  explicit StalledStream(Clock& clock, Duration page_duration = 30s,
                         std::optional<std::string> lines = std::nullopt)
      : clock_(clock),
        end_time_(clock.GetTime() + page_duration),
        has_page_(lines.has_value()),
        lines_(std::move(lines)) {}

  Task<StatusOr<std::optional<std::string>>> ReadChunk() override {
    co_await SleepFor(clock_, kMaxSilenceDuration);
    if (clock_.GetTime() < end_time_) co_return std::string();
    if (!has_page_) co_return absl::UnavailableError("no page");
    co_return std::exchange(lines_, std::nullopt);
  }

 private:
  Clock& clock_;
  TimePoint end_time_;
  bool has_page_;
  std::optional<std::string> lines_;
};

class ExportStreamTest : public testing::Test {
 protected:
  ExportStreamTest() { WAYBILL_CHECK(server_.Listen("node:80").ok()); }

  // Sends the lines after the request's cursor, cut off at max_body_size_.
  Task<ServerResponse> HandleRequest(ServerRequest& request) {
    last_target_ = request.target;
    size_t first_index = 0;
    for (size_t index = 0; index < kLineCount; ++index) {
      if (request.target.ends_with(*ComputeExportCursor(MakeLine(index)))) first_index = index + 1;
    }
    const std::string lines = MakeLines(first_index);
    if (first_response_) co_return *std::exchange(first_response_, std::nullopt);
    co_return ServerResponse{.stream = std::make_unique<TextStream>(
                                 node_.clock, lines.substr(0, max_body_size_),
                                 lines.size() > max_body_size_ ? cut_status_ : OkStatus(),
                                 empty_chunk_count_)};
  }

  Status RunExport(Duration progress_timeout = 1s,
                   std::vector<std::string> endpoints = {"node:80"}) {
    Runtime& runtime = client_process_.GetRuntime();
    const auto client = HttpClient::Create(runtime, {.endpoints = std::move(endpoints),
                                                     .selection = EndpointSelection::kUntilFailure,
                                                     .total_timeout = progress_timeout})
                            .value();
    return world_.RunTask(
        StreamExport(runtime.clock, *client,
                     {.progress_timeout = progress_timeout,
                      .on_lines =
                          [this](std::string_view lines) {
                            EXPECT_TRUE(lines.ends_with('\n'));
                            received_ += lines;
                            return OkStatus();
                          },
                      .on_resume = [this](const std::string&) { ++resume_count_; }}));
  }

  World world_;
  Runtime& node_ = world_.AddProcess("node").GetRuntime();
  SimulatedProcess& client_process_ = world_.AddProcess("client");
  HttpServer server_{node_, std::bind_front(&ExportStreamTest::HandleRequest, this)};
  std::optional<ServerResponse> first_response_;
  size_t max_body_size_ = 0;
  size_t empty_chunk_count_ = 0;
  Status cut_status_ = absl::UnavailableError("no quorum");
  std::string received_;
  std::string last_target_;
  size_t resume_count_ = 0;
};

TEST_F(ExportStreamTest, ResumesForAsLongAsLinesArrive) {
  max_body_size_ = MakeLine(0).size() * 3 / 2;
  EXPECT_EQ(RunExport(), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
  EXPECT_EQ(resume_count_, kLineCount - 1);
}

TEST_F(ExportStreamTest, ResumesInTheAnnouncedFormatWithTheCountOfTies) {
  max_body_size_ = SIZE_MAX;
  const std::string tie = R"({"shipment_id":"s1","event_time":"2026-01-01T00:00:00Z"})";
  const std::string lines =
      fmt::format("{}\n{}\n{}\n{}", MakeLine(0), tie, MakeLine(1), MakeLine(2));
  for (const bool is_one_chunk : {false, true}) {
    first_response_ = ServerResponse{.body = lines};
    if (!is_one_chunk) {
      first_response_ = ServerResponse{
          .stream = std::make_unique<TextStream>(node_.clock, lines, cut_status_, 0)};
    }
    first_response_->extra_headers = "Waybill-Cursor-Format: e2\r\n";
    EXPECT_EQ(RunExport(), OkStatus());
    EXPECT_THAT(last_target_, testing::EndsWith(*ComputeExportCursor(MakeLine(1), "e2") + "_2"));
  }
}

TEST_F(ExportStreamTest, FailsWhenNoLineArrives) {
  max_body_size_ = 10;
  EXPECT_TRUE(IsRetryable(RunExport()));
  EXPECT_EQ(received_, "");
}

// As from a proxy that hides the break of a stream.
TEST_F(ExportStreamTest, ResumesAfterACompleteResponseThatEndsWithinALine) {
  max_body_size_ = MakeLine(0).size() * 3 / 2;
  cut_status_ = OkStatus();
  EXPECT_EQ(RunExport(), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
  EXPECT_EQ(resume_count_, kLineCount - 1);
}

// As from a proxy that hides the crash of a node.
TEST_F(ExportStreamTest, ResumesAfterACompleteResponseWithoutTheEndByte) {
  max_body_size_ = SIZE_MAX;
  first_response_ = ServerResponse{.body = kProgressByte + MakeLine(0) + '\n'};
  EXPECT_EQ(RunExport(), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
  EXPECT_EQ(resume_count_, 1);
}

TEST_F(ExportStreamTest, ResumesAfterALongScanWithoutAMatch) {
  max_body_size_ = SIZE_MAX;
  first_response_ =
      ServerResponse{.stream = std::make_unique<TextStream>(node_.clock, "", cut_status_, 300)};
  EXPECT_EQ(RunExport(), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
  EXPECT_EQ(resume_count_, 1);
}

TEST_F(ExportStreamTest, RepeatsALongScanWithoutAMatchABoundedNumberOfTimes) {
  empty_chunk_count_ = 300;
  EXPECT_TRUE(IsRetryable(RunExport()));
  EXPECT_EQ(resume_count_, 6);
}

TEST_F(ExportStreamTest, FailsWhenOnePageOutlastsTheTimeout) {
  max_body_size_ = SIZE_MAX;
  first_response_ = ServerResponse{.stream = std::make_unique<StalledStream>(node_.clock)};
  EXPECT_THAT(std::string(GetMessage(RunExport())), testing::HasSubstr("no page for 10 s"));
  EXPECT_EQ(resume_count_, 0);
}

TEST_F(ExportStreamTest, AsksAThirdEndpointAfterARefusalAndATimeout) {
  max_body_size_ = SIZE_MAX;
  SimulatedProcess& process = world_.AddProcess("paused");
  HttpServer server(process.GetRuntime(),
                    [this](ServerRequest& request) { return HandleRequest(request); });
  ASSERT_EQ(server.Listen("paused:80"), OkStatus());
  process.Pause();
  EXPECT_EQ(RunExport(10s, {"node:1", "paused:80", "node:80"}), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
  EXPECT_EQ(resume_count_, 1);
}

class SlowExportTest : public ExportStreamTest {
 protected:
  SlowExportTest() { WAYBILL_CHECK(slow_server_.Listen("node:81").ok()); }

  Task<ServerResponse> HandleSlowRequest(ServerRequest& /*request*/) {
    co_return ServerResponse{
        .stream = std::make_unique<StalledStream>(node_.clock, page_duration_, MakeLines(0))};
  }

  Duration page_duration_ = 1h;
  HttpServer slow_server_{node_, std::bind_front(&SlowExportTest::HandleSlowRequest, this)};
};

TEST_F(SlowExportTest, ResumesOnAnotherEndpointAfterAStall) {
  max_body_size_ = SIZE_MAX;
  EXPECT_EQ(RunExport(30s, {"node:81", "node:80"}), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
  EXPECT_EQ(resume_count_, 1);
}

TEST_F(SlowExportTest, WaitsLongerForAPageThatIsSlowOnEveryEndpoint) {
  page_duration_ = 20s;
  EXPECT_EQ(RunExport(30s, {"node:81"}), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
}

TEST_F(SlowExportTest, KeepsAStalledStreamOpenAndDeliversEachLineOnce) {
  page_duration_ = 28s;
  EXPECT_EQ(RunExport(30s, {"node:81"}), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
  EXPECT_EQ(resume_count_, 1);
}

TEST_F(SlowExportTest, StalledStreamCompletesBesideAnEndpointWhoseStreamsBreak) {
  page_duration_ = 28s;
  max_body_size_ = 10;
  EXPECT_EQ(RunExport(30s, {"node:81", "node:80"}), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
}

TEST_F(SlowExportTest, StallsOfAllAttemptsCountTowardTheTimeout) {
  EXPECT_THAT(std::string(GetMessage(RunExport(30s, {"node:81"}))),
              testing::HasSubstr("no page for 30 s"));
  EXPECT_EQ(resume_count_, 1);
}

TEST_F(ExportStreamTest, OutlastsScansThatAreLongerThanTheTimeout) {
  max_body_size_ = SIZE_MAX;
  empty_chunk_count_ = 300;
  EXPECT_EQ(RunExport(), OkStatus());
  EXPECT_EQ(received_, MakeLines(0));
  EXPECT_EQ(resume_count_, 0);
}

}  // namespace
}  // namespace waybill
