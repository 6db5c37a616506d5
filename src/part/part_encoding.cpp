#include "part/part_encoding.h"

#include <algorithm>

#include "common/bytes.h"

namespace waybill {
namespace {

constexpr double kMaxRowFilterRows = 1'000'000;

// A small group is merged again within seconds and serves the lookups of new events. A large group
// is the long-lived form of the data.
constexpr double kMinLz4GroupBytes = 4 * kMiB;
constexpr double kMinZstdGroupBytes = 256 * kMiB;
constexpr double kMinLargeBlockGroupRows = 500'000;

constexpr double kMinDictionaryRows = 2000;
// Training costs about as much for a row as encoding, so the sample is about a tenth of the rows.
constexpr double kSampleBytesPerRow = 16;
constexpr double kMinSampleBytes = 512 * kKiB;
constexpr double kMaxMergeSampleBytes = 16 * kMiB;  // Shared by the open outputs of a merge.
// A knot takes 96 bytes in the two curves of both copies of the dictionary.
constexpr double kRowsPerKnot = 8192;

PartEncoding ChooseFormat1Encoding(const MergeOutputSize& size) {
  if (size.group_byte_count >= kMinZstdGroupBytes) return {Compression::kZstd, 64};
  return {size.group_byte_count >= kMinLz4GroupBytes ? Compression::kLz4 : Compression::kNone, 32};
}

PartEncoding ChooseFormat2Encoding(const MergeOutputSize& size) {
  const bool is_large = size.group_row_count >= kMinLargeBlockGroupRows ||
                        size.group_byte_count >= kMinZstdGroupBytes;
  PartEncoding encoding =
      is_large ? PartEncoding{Compression::kZstd, 1024} : PartEncoding{Compression::kLz4, 128};
  if (!is_large) encoding.target_section_rows = 2048;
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

}  // namespace waybill
