#include "part/part_stream.h"

#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

PartStreamVerifier CreateVerifier(const Part& part) {
  return PartStreamVerifier::Create(part.ReadEncodedIndex().value(),
                                    {kTestClusterId, part.GetInfo()})
      .value();
}

TEST(PartStreamTest, VerifiesAPartInChunksOfAnySize) {
  Random random(1);
  for (int iteration = 0; iteration < 50; ++iteration) {
    const auto part = OpenMemoryPart(GenerateRows(random, 3000), GenerateLayout(random));
    const std::string_view bytes = part->GetMemoryBytes();
    PartStreamVerifier verifier = CreateVerifier(*part);
    for (size_t received_size = 0; received_size < bytes.size();) {
      received_size = std::min(bytes.size(), received_size + 1 + random.DrawIndex(20'000));
      ASSERT_EQ(
          verifier.VerifyBytes(bytes.substr(0, received_size).substr(verifier.GetVerifiedSize())),
          OkStatus());
      ASSERT_LE(verifier.GetVerifiedSize(), received_size);
    }
    EXPECT_EQ(verifier.GetVerifiedSize(), bytes.size());
  }
}

using PartStreamFormatTest = FormatTest;
INSTANTIATE_TEST_SUITE_P(Formats, PartStreamFormatTest, ListFormatVariants());

TEST_P(PartStreamFormatTest, VerifiesEachSectionBeforeItsDirectoryEnds) {
  // One directory of 32 sections.
  const auto part = OpenMemoryPart(MakeShipmentRows(2048), MakeLayout(kTinyBlockEncoding));
  const std::string_view bytes = part->GetMemoryBytes();
  PartStreamVerifier verifier = CreateVerifier(*part);
  ASSERT_EQ(verifier.VerifyBytes(bytes.substr(0, bytes.size() / 2)), OkStatus());
  EXPECT_GE(verifier.GetVerifiedSize(), bytes.size() / 2 - bytes.size() / 32);
}

TEST_P(PartStreamFormatTest, StopsBeforeAnyWrongByteAndContinuesWithTheRightOne) {
  const auto part = OpenMemoryPart(MakeShipmentRows(70), MakeLayout(kTinyBlockEncoding));
  const std::string_view bytes = part->GetMemoryBytes();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string corrupt_bytes(bytes);
    corrupt_bytes[offset] ^= 1;
    PartStreamVerifier verifier = CreateVerifier(*part);
    ASSERT_TRUE(absl::IsDataLoss(verifier.VerifyBytes(corrupt_bytes))) << offset;
    ASSERT_LE(verifier.GetVerifiedSize(), offset);
    ASSERT_EQ(verifier.VerifyBytes(bytes.substr(verifier.GetVerifiedSize())), OkStatus());
    ASSERT_EQ(verifier.GetVerifiedSize(), bytes.size());
  }
}

TEST_P(PartStreamFormatTest, RejectsACorruptTruncatedOrForeignIndex) {
  const auto part = OpenMemoryPart(MakeShipmentRows(2100), MakeLayout(kTinyBlockEncoding));
  const std::string index = part->ReadEncodedIndex().value();
  const auto is_rejected = [&](std::string_view bytes) {
    return absl::IsDataLoss(
        PartStreamVerifier::Create(bytes, {kTestClusterId, part->GetInfo()}).status());
  };
  EXPECT_FALSE(is_rejected(index));
  EXPECT_TRUE(
      is_rejected(OpenMemoryPart(MakeShipmentRows(5), MakeLayout())->ReadEncodedIndex().value()));
  for (size_t offset = 0; offset < index.size(); ++offset) {
    std::string corrupt_index = index;
    corrupt_index[offset] ^= 1;
    ASSERT_TRUE(is_rejected(corrupt_index)) << offset;
    ASSERT_TRUE(is_rejected(std::string_view(index).substr(0, offset))) << offset;
    ASSERT_TRUE(is_rejected(std::string_view(index).substr(offset + 1))) << offset;
  }
}

TEST_P(PartStreamFormatTest, ReadsTheSameIndexAndBytesWithoutThePageCache) {
  PartFiles files;
  const auto part = files.StorePart(MakeShipmentRows(2100), MakeLayout(kTinyBlockEncoding));
  const std::string bytes =
      part->ReadEncodedBytes(0, part->GetInfo().byte_count, OpenMode::kReadDirect).value();
  EXPECT_EQ(part->ReadEncodedIndex(OpenMode::kReadDirect).value(),
            Part::OpenFromMemory(bytes).value()->ReadEncodedIndex().value());
  EXPECT_EQ(files.GetStatistics().open_file_count, 0);
}

}  // namespace
}  // namespace waybill
