#include "storage/segment_format.h"

#include <rapidcheck.h>

#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

constexpr SegmentIdentity kIdentity{kTestClusterId, kTestFormats.segment, /*generation=*/42};

std::vector<std::string> GeneratePayloads() {
  const auto sizes = *rc::gen::nonEmpty(rc::gen::resize(
      8, rc::gen::container<std::vector<size_t>>(rc::gen::resize(
             100, rc::gen::oneOf(rc::gen::inRange<size_t>(1, 3 * kDiskBlockSize),
                                 rc::gen::just(kDiskBlockSize - kSegmentRecordHeaderBytes))))));
  Random random(*rc::gen::arbitrary<uint64_t>());
  std::vector<std::string> payloads;
  for (const size_t size : sizes) {
    for (char& byte : payloads.emplace_back(size, '\0')) byte = char(random.DrawBits());
  }
  return payloads;
}

size_t GenerateOffset(size_t end) {
  return *rc::gen::resize(100, rc::gen::inRange<size_t>(0, end));
}

std::string EncodeSegment(const std::vector<std::string>& payloads,
                          const SegmentIdentity& identity = kIdentity) {
  std::string bytes = EncodeSegmentHeader(identity);
  for (size_t index = 0; index < payloads.size(); ++index) {
    AppendSegmentRecord(identity, MakeTestPartId(index), payloads[index], 0, bytes);
  }
  return bytes;
}

std::vector<std::string> ReadIntactPayloads(std::string_view bytes,
                                            uint64_t generation = kIdentity.generation) {
  const auto records = ScanSegment(bytes, generation).value();
  std::vector<std::string> payloads;
  for (const SegmentRecord& record : records) {
    if (record.is_intact) payloads.emplace_back(record.payload);
  }
  return payloads;
}

TEST(SegmentFormatTest, RoundTrips) {
  EXPECT_TRUE(rc::check([] {
    const auto payloads = GeneratePayloads();
    const std::string bytes = EncodeSegment(payloads);
    RC_ASSERT(bytes.size() % kDiskBlockSize == 0U);
    RC_ASSERT(ReadIntactPayloads(bytes) == payloads);
    RC_ASSERT(ScanSegment(bytes, kIdentity.generation)->back().part_id ==
              MakeTestPartId(payloads.size() - 1));
  }));
}

TEST(SegmentFormatTest, CorruptionLosesExactlyTheAffectedRecord) {
  EXPECT_TRUE(rc::check([] {
    auto payloads = GeneratePayloads();
    std::string bytes = EncodeSegment(payloads);
    const size_t index = GenerateOffset(payloads.size());
    const size_t start = EncodeSegment({payloads.begin(), payloads.begin() + index}).size();
    const bool is_in_header = *rc::gen::arbitrary<bool>();
    bytes[start + (is_in_header
                       ? GenerateOffset(kSegmentRecordHeaderBytes)
                       : kSegmentRecordHeaderBytes + GenerateOffset(payloads[index].size()))] ^= 1;
    bytes[GenerateOffset(24)] ^= 1;  // The file header is not needed.
    RC_ASSERT(ScanSegment(bytes, kIdentity.generation)->size() == payloads.size() - is_in_header);
    payloads.erase(payloads.begin() + index);
    RC_ASSERT(ReadIntactPayloads(bytes) == payloads);
  }));
}

TEST(SegmentFormatTest, FindsARecordWithAnyDamagedHeaderByte) {
  const std::vector<std::string> payloads = {"first", std::string(2 * kDiskBlockSize, 'x'), "last"};
  const std::string intact_bytes = EncodeSegment(payloads);
  const auto find_records = [](std::string_view bytes, uint64_t generation) {
    return FindDamagedHeaders(bytes, generation, ScanSegment(bytes, generation).value());
  };
  EXPECT_TRUE(find_records(intact_bytes, kIdentity.generation).empty());
  EXPECT_TRUE(find_records(intact_bytes, kIdentity.generation + 1).empty());
  for (size_t offset = 0; offset < kSegmentRecordHeaderBytes; ++offset) {
    std::string bytes = intact_bytes;
    bytes[2 * kDiskBlockSize + offset] ^= 1;
    const std::vector<SegmentRecord> records = find_records(bytes, kIdentity.generation);
    ASSERT_EQ(records.size(), 1) << offset;
    EXPECT_TRUE(records[0].payload.starts_with(payloads[1])) << offset;
  }
}

TEST(SegmentFormatTest, TruncationKeepsThePrefix) {
  EXPECT_TRUE(rc::check([] {
    const auto payloads = GeneratePayloads();
    const std::string bytes = EncodeSegment(payloads);
    const size_t size = GenerateOffset(bytes.size());
    std::vector<std::string> expected;
    for (const std::string& payload : payloads) {
      if (EncodeSegment(expected).size() + kSegmentRecordHeaderBytes + payload.size() > size) break;
      expected.push_back(payload);
    }
    RC_ASSERT(ReadIntactPayloads(bytes.substr(0, size)) == expected);
  }));
}

TEST(SegmentFormatTest, IgnoresRecordsOfEarlierGeneration) {
  EXPECT_TRUE(rc::check([] {
    std::string bytes = EncodeSegment(GeneratePayloads(), {kTestClusterId, 1, /*generation=*/41});
    const auto payloads = GeneratePayloads();
    const std::string overwrite = EncodeSegment(payloads);
    bytes.replace(0, overwrite.size(), overwrite);
    RC_ASSERT(ScanSegment(bytes, kIdentity.generation)->size() == payloads.size());
    RC_ASSERT(ReadIntactPayloads(bytes) == payloads);
  }));
}

TEST(SegmentFormatTest, IgnoresRecordCopyInsidePayload) {
  const std::string record = EncodeSegment({"inner"}).substr(kSegmentHeaderBytes);
  std::string bytes =
      EncodeSegment({std::string(kDiskBlockSize - kSegmentRecordHeaderBytes, 'x') + record});
  ASSERT_EQ(bytes.substr(2 * kDiskBlockSize), record);
  bytes[kSegmentHeaderBytes] ^= 1;  // The scan now visits the payload's blocks.
  EXPECT_TRUE(ScanSegment(bytes, kIdentity.generation)->empty());
}

TEST(SegmentFormatTest, RefusesUnknownFormat) {
  SegmentIdentity newer = kIdentity;
  newer.format_version = kMaxReadableFormats.segment + 1;
  EXPECT_TRUE(absl::IsUnimplemented(ScanSegment(EncodeSegment({}, newer), 42).status()));
  std::string bytes = EncodeSegment({"first"});
  AppendSegmentRecord(newer, MakeTestPartId(1), "second", 0, bytes);
  EXPECT_TRUE(absl::IsUnimplemented(ScanSegment(bytes, 42).status()));
}

}  // namespace
}  // namespace waybill
