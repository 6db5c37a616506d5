// Compares the parser and the renderer with nlohmann-json, an independent implementation.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <random>

#include "event/event_renderer.h"
#include "event/input/batch_parser.h"

namespace waybill {
namespace {

using Json = nlohmann::json;

class EventGenerator {
 public:
  explicit EventGenerator(uint64_t seed) : random_(seed) {}

  Json MakeEvent() {
    Json event = {{"shipment_id", "S" + MakeText() + "S"},
                  {"event_time", "2026-03-05T13:18:00.123456Z"}};
    for (const std::string_view name : kStringFieldNames) {
      if (DrawIndex(2) != 0) continue;
      event[name] = IsIdField(FindEventField(name)) ? "S" + MakeText() + "S" : MakeText();
    }
    for (const std::string_view name : kNumberFieldNames) {
      if (DrawIndex(2) == 0) event[name] = MakeDouble();
    }
    for (size_t count = DrawIndex(4); count > 0; --count) {
      if (Json value = MakeValue(3); !value.is_null()) event[MakeText()] = std::move(value);
    }
    return event;
  }

  // Spells value with random key order, white space, escapes and number forms.
  std::string SpellValue(const Json& value) {
    if (value.is_number_integer() && value != 0) {
      const size_t zero_count = DrawIndex(4);
      return value.dump() + std::string(zero_count, '0') + DrawChoice({"", ".0", ".000"}) +
             fmt::format("e-{}", zero_count);
    }
    if (!value.is_structured()) return value.dump(-1, ' ', DrawIndex(2) == 0);
    std::vector<std::string> items;
    for (const auto& item : value.items()) {
      const std::string key = value.is_array() ? "" : SpellValue(item.key()) + MakeSpace() + ":";
      items.push_back(MakeSpace() + key + MakeSpace() + SpellValue(item.value()) + MakeSpace());
    }
    if (value.is_array()) return fmt::format("[{}]", fmt::join(items, ","));
    std::ranges::shuffle(items, random_);
    return fmt::format("{{{}}}", fmt::join(items, ","));
  }

  void MutateText(std::string& text) {
    constexpr std::string_view kBytes = "{}[]:,\"\\ 0-.eun\x01\xc3";
    for (size_t count = 1 + DrawIndex(2); count > 0; --count) {
      text.replace(DrawIndex(text.size()), DrawIndex(3), DrawIndex(2),
                   kBytes[DrawIndex(kBytes.size())]);
    }
  }

 private:
  size_t DrawIndex(size_t size) { return random_() % size; }
  std::string DrawChoice(const std::vector<std::string>& choices) {
    return choices[DrawIndex(choices.size())];
  }
  std::string MakeSpace() { return DrawChoice({"", "", " ", "\t\r"}); }

  std::string MakeText() {
    std::string text;
    for (size_t count = DrawIndex(6); count > 0; --count) {
      text += DrawChoice({"a", "b", "in transit", " ", "\"", "\\", "\n", "\x1f", "\x7f", "/", "é",
                          "深", "😀", ",", "}", "]", ":", std::string(1, '\0')});
    }
    return text;
  }

  double MakeDouble() {
    if (DrawIndex(2) == 0) {
      return double(int64_t(random_()) >> DrawIndex(64)) / std::pow(10.0, double(DrawIndex(12)));
    }
    const auto number = std::bit_cast<double>(random_());
    return std::isfinite(number) ? number : 0.5;
  }

  Json MakeValue(int depth) {
    const size_t kind = DrawIndex(depth > 0 ? 7 : 5);
    if (kind == 0) return nullptr;
    if (kind == 1) return DrawIndex(2) == 0;
    if (kind == 2) return int64_t(random_()) >> (11 + DrawIndex(53));
    if (kind == 3) return double(int32_t(random_())) / 1024;
    if (kind == 4) return MakeText();
    Json container = kind == 5 ? Json::array() : Json::object();
    for (size_t count = DrawIndex(4); count > 0; --count) {
      (kind == 5 ? container[container.size()] : container[MakeText()]) = MakeValue(depth - 1);
    }
    return container;
  }

  std::mt19937_64 random_;
};

// Runs property for many events in each RapidCheck case.
template <typename Property>
bool CheckEvents(Property property) {
  return rc::check([&] {
    EventGenerator generator(*rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()));
    for (int count = 0; count < 200; ++count) property(generator, generator.MakeEvent());
  });
}

std::string RenderRow(const std::string& row) {
  std::string json;
  AppendEventJson(RowView(row.data()), json);
  return json;
}

bool HasSyntaxError(const std::string& text) {
  try {
    return Json::parse(text).is_discarded();
  } catch (const Json::out_of_range&) {
    return false;  // A valid number beyond the range of a double.
  } catch (const Json::parse_error&) {
    return true;
  }
}

TEST(EventPropertyTest, EverySpellingGivesOneRowThatRendersAsAnEqualValue) {
  EXPECT_TRUE(CheckEvents([](EventGenerator& generator, const Json& event) {
    const std::string row = ParseBatch(event.dump()).value().rows;
    std::string object = generator.SpellValue(event);
    RC_ASSERT(ParseBatch(object, {.format = BatchFormat::kJson}).value().rows == row);
    std::ranges::replace(object, '\r', ' ');  // It ends a line of NDJSON.
    RC_ASSERT(ParseBatch(object).value().rows == row);
    const std::string array = generator.SpellValue(Json::array({event, event}));
    RC_ASSERT(ParseBatch(array, {.format = BatchFormat::kJson}).value().rows == row + row);
    RC_ASSERT(Json::parse(RenderRow(row)) == event);
    RC_ASSERT(ParseBatch(RenderRow(row)).value().rows == row);
  }));
}

TEST(EventPropertyTest, AcceptsMutatedTextOnlyIfItIsJson) {
  size_t accepted_count = 0;
  EXPECT_TRUE(CheckEvents([&](EventGenerator& generator, const Json& event) {
    std::string text = generator.SpellValue(event);
    generator.MutateText(text);
    for (const BatchFormat format : {BatchFormat::kNdjson, BatchFormat::kJson}) {
      const auto batch = ParseBatch(text, {.format = format});
      if (!batch.ok()) continue;
      ++accepted_count;
      RC_ASSERT(!HasSyntaxError(text));
      RC_ASSERT(ParseBatch(RenderRow(batch->rows)).value().rows == batch->rows);
    }
  }));
  EXPECT_GT(accepted_count, 0);
}

}  // namespace
}  // namespace waybill
