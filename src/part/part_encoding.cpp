#include "part/part_encoding.h"

#include <algorithm>

#include "common/bytes.h"
#include "part/block_reader.h"

namespace waybill {
namespace {

constexpr double kMaxRowFilterRows = 1'000'000;

// A small group is merged again within seconds and serves the lookups of new events. A large group
// is the long-lived form of the data.
constexpr double kMinLz4GroupBytes = 4 * kMiB;
constexpr double kMinZstdGroupBytes = 256 * kMiB;
constexpr double kMinLargeBlockGroupRows = 500'000;
constexpr size_t kSmallBlockRows = 128;
constexpr size_t kSmallSectionRows = 2048;

constexpr double kMinDictionaryRows = 2000;
// Training costs about as much for a row as encoding, so the sample is about a tenth of the rows.
constexpr double kSampleBytesPerRow = 16;
constexpr double kMinSampleBytes = 512 * kKiB;
constexpr double kMaxMergeSampleBytes = 16 * kMiB;  // Shared by the open outputs of a merge.
// A knot takes 96 bytes in the two curves of both copies of the dictionary.
constexpr double kRowsPerKnot = 8192;

PartEncoding ChooseFormat1Encoding(const MergeOutputSize& size) {
  if (size.has_large_input || size.group_byte_count >= kMinZstdGroupBytes)
    return {Compression::kZstd, 64};
  return {size.group_byte_count >= kMinLz4GroupBytes ? Compression::kLz4 : Compression::kNone, 32};
}

PartEncoding ChooseFormat2Encoding(const MergeOutputSize& size) {
  const bool is_large = size.has_large_input || size.group_row_count >= kMinLargeBlockGroupRows ||
                        size.group_byte_count >= kMinZstdGroupBytes;
  PartEncoding encoding = is_large ? PartEncoding{Compression::kZstd, 1024}
                                   : PartEncoding{Compression::kLz4, kSmallBlockRows};
  if (!is_large) encoding.target_section_rows = kSmallSectionRows;
  if (size.row_count >= kMinDictionaryRows) {
    const double max_bytes = kMaxMergeSampleBytes * size.group_row_count / size.merge_row_count;
    encoding.dictionary_sample_bytes =
        size_t(std::max(kMinSampleBytes, std::min(kSampleBytesPerRow * size.row_count, max_bytes)));
    encoding.curve_knot_count = size_t(std::clamp(size.row_count / kRowsPerKnot, 4.0, 256.0));
  }
  return encoding;
}

}  // namespace

PartEncoding ChooseInsertEncoding(uint16_t format_version, size_t row_count) {
  if (format_version == 1) return {.target_block_rows = 32};
  // Larger blocks repeat fewer patterns, but each read opens a whole block.
  return {.target_block_rows = std::clamp<size_t>(row_count / 6, 128, 256)};
}

PartEncoding ChooseMergeEncoding(uint16_t format_version, const MergeOutputSize& size) {
  PartEncoding encoding =
      format_version == 1 ? ChooseFormat1Encoding(size) : ChooseFormat2Encoding(size);
  encoding.has_row_filter = size.row_count < kMaxRowFilterRows;
  return encoding;
}

// No format stores the encoding. A section of narrow rows shows it by its row count. One of wide
// rows has the most blocks in both encodings, and shows it by their compression.
StatusOr<bool> HasLargeEncoding(const PageSource& source) {
  if (source.GetDescription().info.id.GetOrigin() == PartOrigin::kInsert) return false;
  ASSIGN_OR_RETURN(const auto footer, source.LoadFooter(ReadMode::kBlocking));
  ASSIGN_OR_RETURN(const auto sections,
                   source.LoadSections(footer->directories.front(), ReadMode::kBlocking));
  const uint64_t row_count = sections->front().bounds.row_count;
  if (source.GetFormatVersion() > 1 && row_count >= kSmallSectionRows + 2 * kSmallBlockRows) {
    return true;
  }
  const size_t entry_size = GetEntrySize<IndexEntry>(source.GetFormatVersion());
  if (sections->front().page.size < kMaxSectionBlocks * entry_size) return false;
  ASSIGN_OR_RETURN(const BlockList blocks, source.ReadBlockList(sections->front()));
  BlockReader reader(source);
  const ScratchLease<BlockScratch> scratch;
  constexpr size_t kSampleCount = 4;
  for (size_t index = 0; index < blocks.size(); index += kMaxSectionBlocks / kSampleCount) {
    ASSIGN_OR_RETURN(BlockDecoder* const decoder, reader.ReadBlock(blocks[index], *scratch));
    ASSIGN_OR_RETURN(const Compression compression, decoder->ReadCompression());
    if (compression != Compression::kNone) return compression == Compression::kZstd;
  }
  return false;
}

}  // namespace waybill
