#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

using testing::HasSubstr;

constexpr StatusCode kDataLoss = StatusCode::kDataLoss;
constexpr ReadMode kBlocking = ReadMode::kBlocking;

RowList MakeSmallRowList() {
  RowList rows = MakeShipmentRows(12, 1000);
  rows.push_back(MakeRow("S0", -5, std::string(130, 'x')));
  RowFields fields{
      .shipment_id = "S1", .presence_mask = 2 * kExtraFieldsBit - 1, .extra_fields = "1"};
  AppendRow(fields, rows.emplace_back());
  return SortRows(std::move(rows));
}

void SealFooter(std::string& bytes, size_t footer_offset) {
  const size_t checksum_offset = bytes.size() - sizeof(uint64_t);
  StoreValue(&bytes[checksum_offset],
             ComputeChecksum({&bytes[footer_offset], checksum_offset - footer_offset}));
}

// Recomputes the checksum chain of a modified part, as a faulty writer would.
class PartSealer {
 public:
  explicit PartSealer(const Part& part) {
    const PageSource& source = part.GetPageSource();
    const auto footer = source.LoadFooter(kBlocking).value();
    footer_offset_ = footer->offset;
    const auto add_page = [&](const PageReference& page) {
      pages_.emplace_back(page, part.GetMemoryBytes().find(GetValueBytes(page)) +
                                    offsetof(PageReference, checksum));
    };
    if (const PageReference page = footer->dictionary; page.size > 0) {
      constexpr size_t kHeaderSize = PartDictionary::kHeaderSize;
      pages_.emplace_back(PageReference{kHeaderSize, page.size - kHeaderSize}, sizeof(uint32_t));
      add_page(page);
      dictionary_copy_ = footer->GetDictionaryCopy();
    }
    for (const Directory& directory : footer->directories) {
      const auto sections = source.LoadSections(directory, kBlocking).value();
      for (const Section& section : *sections) {
        const BlockList blocks = source.ReadBlockList(section).value();
        for (const IndexEntry& block : blocks) {
          add_page(block.page);
          if (source.GetFormatVersion() == 1) continue;
          const size_t checksum_offset = part.GetMemoryBytes().find(GetValueBytes(block)) +
                                         offsetof(IndexEntry, prefix_checksums);
          for (size_t index = 0; index < kBlockPrefixCount; ++index) {
            pages_.emplace_back(block.GetPrefix(index), checksum_offset + index * sizeof(uint64_t));
          }
        }
        for (const auto& page : {section.page, section.shipment_filter, section.row_filter}) {
          add_page(page);
        }
      }
      add_page(directory.page);
    }
  }

  void SealPart(std::string& bytes) const {
    for (const auto& [page, checksum_offset] : pages_) {
      StoreValue(&bytes[checksum_offset], ComputeChecksum({&bytes[page.offset], page.size}));
    }
    std::copy_n(bytes.data(), dictionary_copy_.size, &bytes[dictionary_copy_.offset]);
    SealFooter(bytes, footer_offset_);
  }

 private:
  size_t footer_offset_ = 0;
  PageReference dictionary_copy_;
  std::vector<std::pair<PageReference, size_t>> pages_;  // Children precede their parents.
};

class CorruptionTest : public testing::TestWithParam<PartLayout> {
 protected:
  std::shared_ptr<const Part> StoreBytes(std::string_view file_bytes) {
    files.WriteFile(info.id, file_bytes);
    return files.OpenPart(info);
  }

  // Each read either is correct or reports corruption.
  void ExpectNoWrongAnswer(const std::shared_ptr<const Part>& part) {
    const auto expect_equal = [](const auto& actual, const auto& expected) {
      EXPECT_TRUE(actual.ok() ? *actual == expected.value() : actual.status().code() == kDataLoss);
    };
    expect_equal(ReadAllRows(part), ReadAllRows(original));
    expect_equal(FindRowIndexes(*part, rows), FindRowIndexes(*original, rows));
    expect_equal(part->CountRows({}, {0, 1000}), original->CountRows({}, {0, 1000}));
    for (const RowView row : GetViews(rows)) {
      const std::string_view id = row.GetShipmentId();
      expect_equal(ReadShipment(*part, id), ReadShipment(*original, id));
    }
  }

  const RowList rows = MakeSmallRowList();
  const std::shared_ptr<const Part> original = OpenMemoryPart(rows, GetParam());
  const std::string bytes{original->GetMemoryBytes()};
  const PartInfo info = original->GetInfo();
  PartFiles files;
};

TEST_P(CorruptionTest, EveryChangedByteIsDetected) {
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    SCOPED_TRACE(offset);
    std::string corrupt = bytes;
    for (int difference = 1; difference < 256; ++difference) {
      corrupt[offset] = char(bytes[offset] ^ difference);
      ASSERT_EQ(Part::OpenFromMemory(corrupt).status().code(), kDataLoss);
    }
    const auto part = StoreBytes(corrupt);
    ASSERT_EQ(part->VerifyChecksums().code(), kDataLoss);
    ASSERT_EQ(part->VerifyRows().code(), kDataLoss);
    ExpectNoWrongAnswer(part);
  }
}

TEST_P(CorruptionTest, EveryTruncationAndExtensionIsDetected) {
  std::vector<std::string> variants = {bytes + '\0', '\0' + bytes, bytes + bytes};
  for (size_t size = 0; size < bytes.size(); ++size) {
    variants.push_back(bytes.substr(0, size));
    variants.push_back(bytes.substr(bytes.size() - size));
  }
  for (const std::string& variant : variants) {
    SCOPED_TRACE(variant.size());
    ASSERT_EQ(Part::OpenFromMemory(variant).status().code(), kDataLoss);
    ASSERT_EQ(StoreBytes(variant)->VerifyChecksums().code(), kDataLoss);
    ASSERT_EQ(ReadShipment(*StoreBytes(variant), "S0").status().code(), kDataLoss);
  }
}

// With valid checksums, only the decoders' checks and VerifyRows protect the reader.
TEST_P(CorruptionTest, ResealedPartFailsVerifyRowsOrReadsCorrectly) {
  const PartSealer sealer(*original);
  size_t row_failure_count = 0;
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    for (const int difference : {0x01, 0x10, 0x80, 0xff}) {
      SCOPED_TRACE(fmt::format("offset {}, difference {}", offset, difference));
      std::string corrupt = bytes;
      corrupt[offset] = char(bytes[offset] ^ difference);
      sealer.SealPart(corrupt);
      const auto part = Part::OpenFromMemory(corrupt);
      if (!part.ok()) continue;
      if ((*part)->VerifyRows().ok()) {
        ExpectNoWrongAnswer(*part);
        continue;
      }
      ++row_failure_count;
      FindRowIndexes(**part, rows).IgnoreError();
      ReadShipment(**part, "S0").IgnoreError();
      for (const std::string& row : ReadAllRows(*part).value_or(RowList{})) {
        ASSERT_TRUE(ParseRows(row).ok());
      }
    }
  }
  EXPECT_GT(row_failure_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(
    Layouts, CorruptionTest,
    testing::Values(PartLayout{1, {Compression::kNone, 5}}, PartLayout{1, {Compression::kLz4, 5}},
                    PartLayout{1, {Compression::kZstd, 5}}, PartLayout{2, {.target_block_rows = 5}},
                    PartLayout{2, {.target_block_rows = 5, .dictionary_sample_bytes = kKiB}}));

using PartErrorTest = FormatTest;
INSTANTIATE_TEST_SUITE_P(Formats, PartErrorTest, ListFormatVariants());

TEST_P(PartErrorTest, VerifyRowsRejectsUnorderedAndEqualRows) {
  for (const PartEncoding& encoding : {PartEncoding{}, kTinyBlockEncoding}) {
    for (const int64_t last_time_us : {1, 2}) {
      const auto part = OpenMemoryPart(
          {MakeRow("a", 0), MakeRow("a", 2), MakeRow("a", last_time_us)}, MakeLayout(encoding));
      EXPECT_TRUE(part->VerifyChecksums().ok());
      EXPECT_THAT(part->VerifyRows().ToString(), HasSubstr("out of order"));
    }
  }
}

TEST_P(PartErrorTest, UnknownFormatVersionIsUnimplemented) {
  const auto original = OpenMemoryPart(MakeShipmentRows(3), MakeLayout());
  std::string bytes(original->GetMemoryBytes());
  StoreValue(&bytes[bytes.size() - kPartTrailerSize + sizeof(uint32_t)], uint16_t{999});
  SealFooter(bytes, original->GetPageSource().LoadFooter(kBlocking).value()->offset);
  PartInfo info = original->GetInfo();
  PartFiles files;
  files.WriteFile(info.id, bytes);
  // The manifest's checksum proves that this is not the expected file, whatever its format.
  EXPECT_EQ(files.OpenPart(info)->VerifyChecksums().code(), kDataLoss);

  info.format_version = 999;
  info.checksum = LoadValue<uint64_t>(&bytes[bytes.size() - sizeof(uint64_t)]);
  for (const Status& status : {Part::OpenFromMemory(bytes).status(),
                               Part::DescribeFile(files, PartFiles::GetPath(info.id)).status(),
                               files.OpenPart(info)->VerifyChecksums(),
                               ReadShipment(*files.OpenPart(info), "S0").status()}) {
    EXPECT_EQ(status.code(), StatusCode::kUnimplemented);
    EXPECT_THAT(status.ToString(), HasSubstr("999"));
  }
}

TEST_P(PartErrorTest, FileMustMatchItsDescription) {
  PartFiles files;
  PartInfo info = files.StorePart(MakeShipmentRows(3), MakeLayout())->GetInfo();
  const auto cache = std::make_shared<PartCache>(PartCacheLimits{});
  const auto foreign = Part::OpenFromFile(files, cache, PartFiles::GetPath(info.id), 99, info);
  EXPECT_EQ(foreign->VerifyChecksums().code(), kDataLoss);
  ++info.row_count;
  EXPECT_EQ(ReadShipment(*files.OpenPart(info), "S0").status().code(), kDataLoss);
}

TEST_P(PartErrorTest, VerificationIgnoresCachedPagesAndDescriptor) {
  PartFiles files;
  const auto part = files.StorePart(MakeShipmentRows(3), MakeLayout());
  const std::string path = PartFiles::GetPath(part->GetInfo().id);
  ASSERT_TRUE(ReadShipment(*part, "S0").ok());
  const uint64_t last_offset = part->GetInfo().byte_count - 1;
  files.GetDisk().CorruptByte(path, last_offset);
  EXPECT_EQ(part->VerifyChecksums().code(), kDataLoss);
  files.GetDisk().CorruptByte(path, last_offset);
  EXPECT_TRUE(part->VerifyChecksums().ok());
  ASSERT_TRUE(files.RemoveFile(path).ok());
  EXPECT_EQ(part->VerifyChecksums(), MakeCorruptionError("part file {}: file is missing", path));
}

TEST_P(PartErrorTest, ResourceErrorsAreNotDataLossAndNotCached) {
  PartFiles files;
  const auto part = files.StorePart(MakeShipmentRows(3), MakeLayout());
  files.SetOpenError(absl::ResourceExhaustedError("descriptor table is full"));
  EXPECT_EQ(ReadShipment(*part, "S0").status().code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(part->VerifyRows().code(), StatusCode::kResourceExhausted);
  files.SetOpenError(OkStatus());
  files.GetDisk().GetOptions().io_error_probability = 1;
  EXPECT_EQ(ReadShipment(*part, "S0").status().code(), StatusCode::kInternal);
  files.GetDisk().GetOptions().io_error_probability = 0;
  EXPECT_EQ(ReadShipment(*part, "S0").value().size(), 1);
}

}  // namespace
}  // namespace waybill
