// A string column of a block. Each run has a code and the bits of its suffix. The codes number the
// patterns of the part's dictionary, and then those that only this block has.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "part/column_batch.h"
#include "part/compression.h"
#include "part/format2/pattern_table.h"
#include "part/format2/runs.h"

namespace waybill {

// text and output are padded. Returns the address after the copy.
inline char* CopyPaddedText(std::string_view text, char* output) {
  std::memcpy(output, text.data(), kPaddingSize);
  for (size_t offset = kPaddingSize; offset < text.size(); offset += kPaddingSize) {
    std::memcpy(output + offset, text.data() + offset, kPaddingSize);
  }
  return output + text.size();
}

class StringColumnEncoder {
 public:
  // shared_patterns may be null. Call it only between blocks.
  void SetSharedPatterns(const PatternTable* shared_patterns) {
    shared_patterns_ = shared_patterns;
  }

  // values has an element for each run that starts in batch. Each has leading padding, or a null
  // data pointer if it is absent.
  void AddBatch(RunBatch batch, std::span<const std::string_view> values,
                bool should_pack_suffixes);

  // Instead of AddBatch, for a column without suffixes: AddRuns, and then one of the other two for
  // each run that starts in batch.
  void AddRuns(RunBatch batch) { runs_.AddBatch(batch); }
  void AddSharedCode(size_t code) { codes_.push_back(code); }
  void AddValue(const PatternKey& key) {
    const size_t shared_count =
        shared_patterns_ == nullptr ? 0 : shared_patterns_->GetPatternCount();
    const auto code = shared_count == 0 ? std::nullopt : shared_patterns_->FindPattern(key);
    codes_.push_back(code ? *code : shared_count + local_patterns_.InsertPattern(key));
  }

  std::span<const uint64_t> ListRunLengths() { return runs_.ListLengths(); }
  size_t GetTextSize() const { return local_patterns_.GetText().size(); }
  size_t GetSuffixByteCount() const { return suffix_writer_.GetByteCount(); }

  // Appends and forgets the added rows. compression applies to the local patterns.
  void FinishColumn(Compression compression, std::string& output);

 private:
  void AddSuffixes(std::span<const Pattern> patterns, const PackedSuffix* suffixes);
  void AddCodes(std::span<const Pattern> patterns);
  void AppendLocalPatterns(Compression compression, std::string& output);

  const PatternTable* shared_patterns_ = nullptr;
  PatternTable local_patterns_;
  std::vector<PatternKey> keys_;  // Of the current batch.
  RunEncoder runs_;
  std::vector<uint64_t> codes_;
  std::vector<uint64_t> checkpoints_;
  BitWriter suffix_writer_;
  std::string suffix_buffer_;
  ScratchArray<uint64_t> integers_;
};

class StringColumnReader {
 public:
  // Returns false if the column is malformed. bytes is padded. Both it and the arrays of
  // shared_patterns must outlive their use.
  bool Parse(std::string_view bytes, size_t row_count, const PatternList& shared_patterns);
  const RunReader& GetRuns() const { return runs_; }
  Compression GetCompression() const { return compression_; }

  // Each returns nothing if the column is malformed. The values are padded, and valid until the
  // next call of any of these three methods.
  std::optional<IndexedValues<std::string_view>> ReadRows(IndexRange rows);
  std::span<const std::string_view> ReadRuns(IndexRange runs);
  // As ColumnBatch::MayContainString. Compares decimal suffixes without formatting them.
  bool MayContain(std::string_view value);

  size_t GetCapacity() const { return text_buffer_.GetCapacity() + value_bytes_.GetCapacity(); }

 private:
  struct SuffixedValue {
    uint32_t bit_offset;
    uint16_t index;
    SuffixKind kind;
  };

  bool ParseLocalPatterns(ByteReader& reader);
  size_t GetPatternCount() const { return patterns_[0].pattern_count + patterns_[1].pattern_count; }
  Pattern GetPattern(size_t code) const {
    const size_t list_index = code < patterns_[0].pattern_count ? 0 : 1;
    return patterns_[list_index].GetPattern(code - list_index * patterns_[0].pattern_count);
  }
  // Returns nothing if a code is out of range.
  std::span<uint16_t> DecodeCodes(IndexRange runs);
  std::optional<IndexedValues<std::string_view>> ReadRowsAsCodes(IndexRange rows);

  RunReader runs_;
  bool has_run_per_row_ = false;
  Compression compression_ = Compression::kNone;  // Of the local patterns.
  std::array<PatternList, 2> patterns_;           // The shared ones, and the local ones.
  PackedIntegers codes_;
  PackedIntegers checkpoints_;
  std::string_view suffixes_;

  ScratchArray<uint32_t> offset_buffer_;
  ScratchArray<uint8_t> kind_buffer_;
  ScratchBuffer text_buffer_;
  ScratchArray<uint16_t> code_buffer_;
  ScratchArray<std::string_view> values_;
  ScratchArray<SuffixedValue> suffixed_values_;
  ScratchBuffer value_bytes_;
};

}  // namespace waybill
