#include "fuzz/fuzz_target.h"
#include "index/index_page.h"

namespace waybill {
namespace {

bool FuzzIndexPage(std::string_view input) {
  std::vector<IndexValue> values;
  FindPageValues(input, sizeof(IndexValue), 1000, values).IgnoreError();
  std::vector<Posting> postings;
  if (!DecodeIndexPage(input, sizeof(IndexValue), postings).ok()) return false;
  WAYBILL_CHECK(!postings.empty());
  // A probe reads a prefix of what the decoder has accepted.
  WAYBILL_CHECK(FindPageValues(input, sizeof(IndexValue), postings.back().key, values).ok());
  return true;
}

std::vector<std::string> MakeIndexPageSeeds() {
  const std::vector<IndexValue> values = {{1, 1, 0, 9}, {2, 2, 64, 9}, {3, 5}};
  std::vector<std::string> seeds;
  IndexPageEncoder encoder(sizeof(IndexValue));
  for (const uint64_t key_count : {1, 5, 130}) {
    for (uint64_t index = 0; index < key_count; ++index) {
      encoder.AddKey(index * index * 10, std::span(values).subspan(index % values.size()));
    }
    encoder.FinishPage(seeds.emplace_back());
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> ListIndexTargets() {
  return {{"index_page", FuzzIndexPage, MakeIndexPageSeeds}};
}

}  // namespace waybill
