#include "index/index_page.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "index/index_catalog.h"
#include "simulation/world/random.h"

namespace waybill {
namespace {

constexpr uint64_t kMaxKey = (uint64_t{1} << kIndexKeyBits) - 1;

using PageModel = std::map<uint64_t, std::vector<IndexValue>>;

PageModel GeneratePage(Random& random) {
  std::vector<IndexValue> pool(random.DrawChoice<size_t>({1, 2, 40, 3000}));
  for (IndexValue& value : pool) {
    value = {random.DrawBits(), uint32_t(random.DrawIndex(50)), uint32_t(random.DrawBits()), 7};
  }
  const uint64_t key_mask = random.DrawChoice<uint64_t>({0xff, 0xfffff, kMaxKey});
  PageModel model;
  for (size_t count = random.DrawChoice<size_t>({1, 63, 64, 65, 2000}); count > 0; --count) {
    std::set<IndexValue> values;
    for (size_t size = random.DrawChoice<size_t>({1, 1, 7, 200}); size > 0; --size) {
      values.insert(random.DrawElement(pool));
    }
    const uint64_t key = random.DrawBool(0.02) ? random.DrawChoice<uint64_t>({0, kMaxKey})
                                               : random.DrawBits() & key_mask;
    model[key] = {values.begin(), values.end()};
  }
  return model;
}

std::string EncodePage(const PageModel& model, IndexPageEncoder& encoder) {
  for (const auto& [key, values] : model) encoder.AddKey(key, values);
  std::string page;
  encoder.FinishPage(page);
  return page;
}

TEST(IndexPageTest, FindsAndDecodesExactlyTheAddedPostings) {
  IndexPageEncoder encoder(sizeof(IndexValue));
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    const PageModel model = GeneratePage(random);
    const std::string page = EncodePage(model, encoder);
    std::vector<Posting> postings;
    ASSERT_EQ(DecodeIndexPage(page, sizeof(IndexValue), postings), OkStatus());
    PageModel decoded;
    for (const Posting& posting : postings) decoded[posting.key].push_back(posting.value);
    ASSERT_EQ(decoded, model) << seed;
    for (const auto& [stored_key, stored_values] : model) {
      for (const uint64_t key : {stored_key - 1, stored_key, stored_key + 1}) {
        std::vector<IndexValue> values;
        ASSERT_EQ(FindPageValues(page, sizeof(IndexValue), key, values), OkStatus());
        ASSERT_EQ(values, model.contains(key) ? model.at(key) : std::vector<IndexValue>()) << seed;
      }
    }
  }
}

TEST(IndexPageTest, StoresOnlyAPrefixOfEachValue) {
  IndexPageEncoder encoder(12);
  const std::string page = EncodePage({{5, {{1, 2, 3, 4}}}}, encoder);
  std::vector<IndexValue> values;
  ASSERT_EQ(FindPageValues(page, 12, 5, values), OkStatus());
  EXPECT_THAT(values, testing::ElementsAre(IndexValue{1, 2}));
}

TEST(IndexPageTest, RefusesEveryTruncation) {
  IndexPageEncoder encoder(sizeof(IndexValue));
  const std::string page = EncodePage({{1, {{1}, {2}}}, {kMaxKey, {{2}}}}, encoder);
  for (size_t size = 0; size < page.size(); ++size) {
    std::vector<Posting> postings;
    EXPECT_EQ(DecodeIndexPage(page.substr(0, size), sizeof(IndexValue), postings).code(),
              StatusCode::kDataLoss);
  }
}

// With only three runs, the least is about 2.25 times the cube root of the batch count: 135.
TEST(RunMergePlanTest, RewritesEachByteRarelyAndLeavesThreeRunsOutsideMemory) {
  constexpr uint64_t kBatchCount = 216'000;
  std::vector<CatalogRun> runs;
  uint64_t written_byte_count = 0;
  const auto add_run = [&](uint64_t size) {
    AppendRun(runs, {.info = {.byte_count = size}, .row_count = size});
    written_byte_count += size;
  };
  for (uint64_t row_count = 1; row_count <= kBatchCount; ++row_count) {
    add_run(1);
    const size_t first_index = PlanRunMerge(runs, row_count, {3});
    uint64_t size = 0;
    for (; runs.size() > first_index; runs.pop_back()) size += runs.back().info.byte_count;
    if (size > 0) add_run(size);
    uint64_t later_byte_count = 0;
    for (size_t index = 3; index < runs.size(); ++index) {
      later_byte_count += runs[index].info.byte_count;
    }
    ASSERT_LE(later_byte_count, GetMaxResidentBytes(runs));
    ASSERT_LE(runs.size(), 10);
  }
  EXPECT_LT(written_byte_count, 50 * kBatchCount);
}

TEST(RunMergePlanTest, RewritesEvenOneRunOnceMostOfItIsObsolete) {
  const std::vector<CatalogRun> runs = {{.info = {.byte_count = 10}, .row_count = 100}};
  EXPECT_EQ(PlanRunMerge(runs, 50, {3}), 1);
  EXPECT_EQ(PlanRunMerge(runs, 49, {3}), 0);
}

}  // namespace
}  // namespace waybill
