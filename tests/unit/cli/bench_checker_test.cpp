#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cli/bench/checker.h"
#include "common/hash.h"

namespace waybill {
namespace {

using Json = nlohmann::json;

constexpr uint32_t kBatchSize = 24;
constexpr GeneratorConfig kConfig{.seed = 5,
                                  .first_time_us = 1'749'988'800'000'000,
                                  .events_per_second = 1000,
                                  .live_shipment_count = kBatchSize};

TimePoint MakeTime(int seconds) { return TimePoint(std::chrono::seconds(seconds)); }

// Batch b holds event b of shipment 0. Batches 0 to 3 were acknowledged at b seconds, batch 4 is in
// flight, and the others were not sent.
class BenchCheckerTest : public testing::Test {
 protected:
  BenchCheckerTest() {
    for (int batch = 0; batch <= 4; ++batch) workload_.ledger.RecordSend(batch);
    for (int batch = 0; batch <= 3; ++batch) {
      workload_.ledger.RecordAcknowledgement(batch, std::to_string(batch), MakeTime(batch));
    }
  }

  // The round trip also changes the member order.
  Json GetEvent(uint64_t index) const {
    return Json::parse(workload_.generator.GenerateBatch(index, index + 1));
  }
  Json MakeTimeline(std::initializer_list<int> batches) const {
    Json events = Json::array();
    for (const int batch : batches) events.push_back(GetEvent(batch * kBatchSize));
    return events;
  }
  void CheckTimeline(const Json& events, TimePoint required_time = MakeTime(3)) {
    checker_.CheckTimeline(0, required_time, Json{{"events", events}}.dump(-1, ' ', true));
  }

  std::string MakeExport(uint64_t first_index, uint64_t end_index) const {
    return workload_.generator.GenerateBatch(first_index, end_index);
  }
  uint64_t CheckExport(std::string_view text) {
    ExportChecker checker(workload_);
    checker.CheckLines(text);
    return checker.CheckCompleteness();
  }

  uint64_t GetWrongAnswerCount() const { return workload_.errors.GetCounts().GetTotal(); }
  void ExpectOnly(ErrorLog::Kind kind, uint64_t count) const {
    EXPECT_EQ(workload_.errors.GetCounts().*kind, count);
    EXPECT_EQ(GetWrongAnswerCount(), count);
    EXPECT_FALSE(workload_.errors.GetSamples().empty());
  }

  BenchWorkload workload_{kConfig, 12, kBatchSize};
  AnswerChecker checker_{workload_};
};

TEST_F(BenchCheckerTest, AcceptsEveryPermittedTimeline) {
  CheckTimeline(MakeTimeline({0, 1, 2, 3}));
  CheckTimeline(MakeTimeline({0, 1, 2, 3, 4}));
  CheckTimeline(MakeTimeline({0, 1, 3}), MakeTime(1));
  CheckTimeline(MakeTimeline({0, 1, 2, 3}), TimePoint::max());
  CheckTimeline(MakeTimeline({}), TimePoint::min());
  EXPECT_EQ(GetWrongAnswerCount(), 0);
}

TEST_F(BenchCheckerTest, FindsMissingEvents) {
  CheckTimeline(MakeTimeline({1, 2}));
  ExpectOnly(&WrongAnswerCounts::missing, 2);
}

TEST_F(BenchCheckerTest, FindsADuplicate) {
  CheckTimeline(MakeTimeline({0, 1, 1, 2, 3}));
  ExpectOnly(&WrongAnswerCounts::duplicate, 1);
}

TEST_F(BenchCheckerTest, FindsAWrongOrder) {
  CheckTimeline(MakeTimeline({0, 2, 1, 3}));
  ExpectOnly(&WrongAnswerCounts::misordered, 1);
}

TEST_F(BenchCheckerTest, FindsAChangedRemovedOrAddedField) {
  uint64_t planted_count = 0;
  const auto plant_change = [&](const std::function<void(Json&)>& change) {
    Json events = MakeTimeline({0, 1, 2, 3});
    change(events[2]);
    CheckTimeline(events);
    ExpectOnly(&WrongAnswerCounts::altered, ++planted_count);
  };
  const Json original = GetEvent(0);
  for (const auto& member : original.items()) {
    const std::string& name = member.key();
    if (name == "event_id") continue;
    plant_change([&](Json& event) { event.erase(name); });
    plant_change([&](Json& event) {
      event[name] = event[name].is_string() ? Json(event[name].get<std::string>() + " ")
                                            : Json(std::nextafter(event[name].get<double>(), 1e9));
    });
  }
  plant_change([](Json& event) { event["extra"] = 1; });
  EXPECT_EQ(planted_count, 25);
}

TEST_F(BenchCheckerTest, FindsEventsThatWereNeverSent) {
  CheckTimeline(MakeTimeline({0, 1, 2, 3, 5}));
  Json invented = GetEvent(0);
  invented["event_id"] = "00000000-0000-0000-0000-000000000000";
  for (const Json& event : {invented, GetEvent(1), GetEvent(1'000'000), Json(7)}) {
    Json events = MakeTimeline({0, 1, 2, 3});
    events.push_back(event);
    CheckTimeline(events);
  }
  ExpectOnly(&WrongAnswerCounts::never_sent, 5);
}

TEST_F(BenchCheckerTest, FindsMalformedResponses) {
  for (const char* body : {"", "[]", "{}", R"({"events": 1})", R"({"events": [)"}) {
    checker_.CheckTimeline(0, MakeTime(3), body);
  }
  checker_.CheckAcknowledgement(4, R"({"inserted": 24, "duplicates": 0})", MakeTime(4));
  ExpectOnly(&WrongAnswerCounts::malformed, 6);
}

TEST_F(BenchCheckerTest, FindsCountsThatDoNotAddUp) {
  checker_.CheckAcknowledgement(4, R"({"inserted": 20, "duplicates": 4, "token": "4"})",
                                MakeTime(4));
  checker_.CheckAcknowledgement(5, R"({"inserted": 23, "duplicates": 0, "token": "5"})",
                                MakeTime(5));
  ExpectOnly(&WrongAnswerCounts::miscounted, 1);
  EXPECT_EQ(workload_.ledger.GetAcknowledgedEventCount(), 6 * kBatchSize);
}

TEST_F(BenchCheckerTest, TokenCoversExactlyTheBatchesRecordedBeforeIt) {
  Ledger& ledger = workload_.ledger;
  const Ledger::Token token = ledger.GetNewestToken();
  // Another thread read its clock earlier, and got a lesser token.
  ledger.RecordAcknowledgement(4, "1", MakeTime(2));
  EXPECT_TRUE(ledger.WasAcknowledgedBy(3 * kBatchSize, token.covered_time));
  EXPECT_FALSE(ledger.WasAcknowledgedBy(4 * kBatchSize, token.covered_time));
  EXPECT_TRUE(ledger.WasAcknowledgedBy(4 * kBatchSize, ledger.GetNewestToken().covered_time));
  EXPECT_EQ(ledger.GetNewestToken().text, "3");
}

TEST_F(BenchCheckerTest, AcceptsAnExportWithUnacknowledgedEventsAndOtherRuns) {
  GeneratorConfig other_config = kConfig;
  ++other_config.seed;
  EXPECT_EQ(
      CheckExport(BenchEventGenerator(other_config).GenerateBatch(0, 50) + MakeExport(0, 100)), 96);
  EXPECT_EQ(GetWrongAnswerCount(), 0);
}

TEST_F(BenchCheckerTest, FindsEachKindOfWrongExport) {
  Json altered = GetEvent(0);
  altered["status"] = "lost";
  EXPECT_EQ(CheckExport(altered.dump() + "\n" + MakeExport(3, 96) + MakeExport(50, 53) +
                        MakeExport(200, 204) + "{\"shipment_id\": \"cut\n"),
            94);
  const WrongAnswerCounts counts = workload_.errors.GetCounts();
  EXPECT_EQ(counts.altered, 1);
  EXPECT_EQ(counts.missing, 2);
  EXPECT_EQ(counts.duplicate, 3);
  EXPECT_EQ(counts.never_sent, 4);
  EXPECT_EQ(counts.malformed, 1);
}

TEST(BenchExtraFieldsTest, FindsAChangedRemovedOrRepeatedField) {
  GeneratorConfig config = kConfig;
  config.extra_field_count = 3;
  BenchWorkload workload(config, 1, kBatchSize);
  workload.ledger.RecordSend(0);
  AnswerChecker checker(workload);
  const auto count_altered = [&](const std::string& line) {
    checker.CheckExportLine(line);
    return workload.errors.GetCounts().altered;
  };
  Json event = Json::parse(workload.generator.GenerateBatch(1, 2));
  EXPECT_EQ(count_altered(event.dump()), 0);
  const std::string repeated_member = R"("sensor_0000":)" + event["sensor_0000"].dump() + ",";
  EXPECT_EQ(count_altered(event.dump().insert(1, repeated_member)), 1);
  event["sensor_0002"] = event["sensor_0002"].get<int>() + 1;
  EXPECT_EQ(count_altered(event.dump()), 2);
  event.erase("sensor_0002");
  EXPECT_EQ(count_altered(event.dump()), 3);
}

TEST(EventGeneratorTest, ShipmentIdsAreDistinctAndWithinTheHashRange) {
  GeneratorConfig config = kConfig;
  config.hash_range = {uint64_t{5} << 58, uint64_t{6} << 58};
  const BenchEventGenerator generator(config);
  std::set<std::string> ids;
  for (uint64_t shipment = 0; shipment < 1000; ++shipment) {
    const std::string id = generator.FormatShipmentId(shipment);
    EXPECT_TRUE(config.hash_range.Contains(HashShipmentId(id)));
    EXPECT_TRUE(ids.insert(id).second);
  }
}

TEST(EventGeneratorTest, ShipmentsPartitionTheEvents) {
  const BenchEventGenerator generator(kConfig);
  std::set<uint64_t> indexes;
  for (uint64_t shipment = 0; shipment < 10 * kBatchSize; ++shipment) {
    for (const uint64_t index : generator.ListEventIndexes(shipment)) {
      EXPECT_EQ(generator.GetShipment(index), shipment);
      EXPECT_TRUE(indexes.insert(index).second);
    }
  }
  for (uint64_t index = 0; index < 100 * kBatchSize; ++index) ASSERT_TRUE(indexes.contains(index));
}

TEST(EventGeneratorTest, EventsHaveTheStandardSizeAndLateness) {
  constexpr uint64_t kEventCount = 20'000;
  GeneratorConfig config = kConfig;
  config.late_percent = 2;
  config.live_shipment_count = 500'000;
  const BenchEventGenerator generator(config);
  const std::string batch = generator.GenerateBatch(0, kEventCount);
  EXPECT_EQ(batch, BenchEventGenerator(config).GenerateBatch(0, kEventCount));
  EXPECT_NEAR(double(batch.size()) / kEventCount, 330, 5);

  int late_count = 0;
  GeneratedEvent event;
  for (uint64_t index = 0; index < kEventCount; ++index) {
    generator.GenerateEvent(index, event);
    ASSERT_EQ(generator.ParseEventId(event.texts[2]), index);
    ASSERT_GE(event.texts[1], generator.FormatEarliestTime());
    late_count += event.time_us < config.first_time_us ? 1 : 0;
  }
  EXPECT_NEAR(late_count, 400, 60);
  EXPECT_EQ(generator.FormatEarliestTime(), "2025-06-12T12:00:00.000000Z");
}

}  // namespace
}  // namespace waybill
