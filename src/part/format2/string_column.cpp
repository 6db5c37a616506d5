#include "part/format2/string_column.h"

#include <algorithm>

#include "part/block.h"

namespace waybill {
namespace {

// The bit offset of the suffix of every run with a multiple of this index is stored.
constexpr size_t kCheckpointInterval = 64;
// Every lookup decompresses the text, so it is compressed only if that saves a quarter of at least
// this size.
constexpr size_t kMinCompressedTextSize = 2 * kKiB;

size_t CountCheckpoints(size_t run_count) { return (run_count - 1) / kCheckpointInterval + 1; }

void AppendText(std::string_view text, Compression compression, std::string& output) {
  if (compression != Compression::kNone && text.size() >= kMinCompressedTextSize) {
    const ScratchLease<ScratchBuffer> buffer;
    const size_t max_size = text.size() / 4 * 3;
    char* const compressed = buffer->Reserve(max_size);
    if (const size_t size = CompressBytes(compression, text, {compressed, max_size}); size > 0) {
      AppendValue(output, compression);
      AppendVarint(output, size);
      output.append(compressed, size);
      return;
    }
  }
  AppendValue(output, Compression::kNone);
  output.append(text);
}

}  // namespace

void StringColumnEncoder::AddBatch(RunBatch batch, std::span<const std::string_view> values,
                                   bool should_pack_suffixes) {
  runs_.AddBatch(batch);
  std::array<Pattern, RunBatch::kMaxRowCount> pattern_buffer;
  std::array<PackedSuffix, RunBatch::kMaxRowCount> suffixes;
  const std::span patterns = std::span(pattern_buffer).first(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    patterns[index] = should_pack_suffixes ? SplitSuffix(values[index], suffixes[index])
                                           : MakeWholePattern(values[index]);
  }
  if (should_pack_suffixes) AddSuffixes(patterns, suffixes.data());
  AddCodes(patterns);
}

void StringColumnEncoder::AddSuffixes(std::span<const Pattern> patterns,
                                      const PackedSuffix* suffixes) {
  const size_t max_size =
      suffix_writer_.GetByteCount() + (patterns.size() + 1) * sizeof(PackedSuffix);
  if (suffix_buffer_.size() < max_size) suffix_buffer_.resize(2 * max_size);
  for (size_t index = 0; index < patterns.size();) {
    const size_t phase = (codes_.size() + index) % kCheckpointInterval;
    if (phase == 0) checkpoints_.push_back(suffix_writer_.GetBitCount());
    const size_t count = std::min(patterns.size() - index, kCheckpointInterval - phase);
    StoreSuffixBits(patterns.subspan(index, count), suffixes + index, suffix_writer_,
                    suffix_buffer_.data());
    index += count;
  }
}

[[gnu::flatten]] void StringColumnEncoder::AddCodes(std::span<const Pattern> patterns) {
  keys_.clear();
  for (const Pattern& pattern : patterns) keys_.emplace_back(pattern);
  if (shared_patterns_ != nullptr) shared_patterns_->PrefetchPatterns(keys_);
  for (const PatternKey& key : keys_) AddValue(key);
}

void StringColumnEncoder::FinishColumn(Compression compression, std::string& output) {
  runs_.FinishRuns(output);
  checkpoints_.resize(CountCheckpoints(codes_.size()));  // All are zero without suffixes.
  AppendLocalPatterns(compression, output);
  AppendPackedIntegers(codes_, output);
  AppendPackedIntegers(checkpoints_, output);
  output.append(suffix_buffer_.data(), suffix_writer_.GetByteCount());
  local_patterns_.Clear();
  codes_.clear();
  checkpoints_.clear();
  suffix_writer_ = {};
}

void StringColumnEncoder::AppendLocalPatterns(Compression compression, std::string& output) {
  const PatternList patterns = local_patterns_.GetList();
  AppendVarint(output, patterns.pattern_count);
  if (patterns.pattern_count == 0) return;
  const std::span integers(integers_.Reserve(patterns.pattern_count), patterns.pattern_count);
  for (size_t index = 0; index < integers.size(); ++index)
    integers[index] = patterns.GetPattern(index).prefix.size();
  AppendPackedIntegers(integers, output);
  std::copy_n(patterns.suffix_kinds, integers.size(), integers.begin());
  AppendPackedIntegers(integers, output);
  AppendText(local_patterns_.GetText(), compression, output);
}

bool StringColumnReader::Parse(std::string_view bytes, size_t row_count,
                               const PatternList& shared_patterns) {
  patterns_ = {shared_patterns, {}};
  compression_ = Compression::kNone;
  ByteReader reader(bytes);
  if (!runs_.Parse(reader, row_count) || !ParseLocalPatterns(reader)) return false;
  const size_t run_count = runs_.GetRunCount();
  has_run_per_row_ = run_count == row_count;
  if (!codes_.Parse(reader, run_count) ||
      !checkpoints_.Parse(reader, CountCheckpoints(run_count))) {
    return false;
  }
  suffixes_ = reader.GetRemaining();
  return true;
}

bool StringColumnReader::ParseLocalPatterns(ByteReader& reader) {
  const uint64_t count = reader.ReadVarint();
  if (count == 0) return true;
  PackedIntegers sizes;
  PackedIntegers kinds;
  if (count > runs_.GetRunCount() || !sizes.Parse(reader, count) || !kinds.Parse(reader, count))
    return false;
  uint8_t* const suffix_kinds = kind_buffer_.Reserve(count);
  kinds.DecodeRange(0, count, suffix_kinds);
  uint32_t* const offsets = offset_buffer_.Reserve(count + 1);
  offsets[0] = 0;
  sizes.DecodeRange(0, count, offsets + 1);
  size_t text_size = 0;
  for (uint32_t& element : std::span(offsets + 1, count)) {
    text_size += element;
    element = uint32_t(text_size);
  }
  if (text_size > kMaxBlockBytes) return false;

  patterns_[1] = {count, reinterpret_cast<const char*>(offsets), suffix_kinds};
  compression_ = reader.ReadValue<Compression>();
  if (compression_ == Compression::kNone) {
    patterns_[1].text = reader.ReadBytes(text_size).data();
    return !reader.HasFailed();
  }
  char* const text = text_buffer_.Reserve(text_size + kPaddingSize);
  patterns_[1].text = text;
  return DecompressBytes(compression_, reader.ReadLengthPrefixed(), {text, text_size}).ok();
}

std::span<uint16_t> StringColumnReader::DecodeCodes(IndexRange runs) {
  const std::span codes(code_buffer_.Reserve(runs.GetSize()), runs.GetSize());
  codes_.DecodeRange(runs.begin, runs.end, codes.data());
  uint16_t max_code = 0;
  for (const uint16_t code : codes) max_code = std::max(max_code, code);
  return max_code < GetPatternCount() ? codes : std::span<uint16_t>();
}

std::optional<IndexedValues<std::string_view>> StringColumnReader::ReadRows(IndexRange rows) {
  if (has_run_per_row_ && suffixes_.empty() && GetPatternCount() <= rows.GetSize())
    return ReadRowsAsCodes(rows);
  const IndexRange runs = runs_.FindRuns(rows);
  const std::span<const std::string_view> values = ReadRuns(runs);
  if (values.empty()) return std::nullopt;
  return {{values, runs_.ListRunOffsets(rows, runs)}};
}

// Without suffixes the patterns are the values, and a query then handles each of them once.
std::optional<IndexedValues<std::string_view>> StringColumnReader::ReadRowsAsCodes(
    IndexRange rows) {
  const std::span<const uint16_t> codes = DecodeCodes(rows);
  if (codes.empty()) return std::nullopt;
  const std::span values(values_.Reserve(GetPatternCount()), GetPatternCount());
  for (size_t code = 0; code < values.size(); ++code) {
    const Pattern pattern = GetPattern(code);
    if (kSuffixSizes[pattern.suffix_kind].bit_count > 0 && std::ranges::count(codes, code) > 0)
      return std::nullopt;
    values[code] = pattern.suffix_kind == kAbsentValue ? std::string_view() : pattern.prefix;
  }
  return {{values, codes}};
}

std::span<const std::string_view> StringColumnReader::ReadRuns(IndexRange runs) {
  const size_t skipped_count = suffixes_.empty() ? 0 : runs.begin % kCheckpointInterval;
  std::span<uint16_t> codes = DecodeCodes({runs.begin - skipped_count, runs.end});
  if (codes.empty()) return {};
  size_t bit_offset = uint32_t(checkpoints_.GetValue(runs.begin / kCheckpointInterval));
  for (const uint16_t code : codes.first(skipped_count)) {
    bit_offset += kSuffixSizes[GetPattern(code).suffix_kind].bit_count;
  }
  codes = codes.subspan(skipped_count);

  // Sets each value to its prefix, and lists those with a suffix without an unpredictable branch.
  const std::span values(values_.Reserve(codes.size()), codes.size());
  SuffixedValue* const suffixed = suffixed_values_.Reserve(codes.size());
  size_t suffixed_count = 0;
  size_t byte_count = 0;
  for (size_t index = 0; index < codes.size(); ++index) {
    // A read that starts at this checkpoint must give the same values.
    const size_t run_index = runs.begin + index;
    if (run_index % kCheckpointInterval == 0 && index > 0 &&
        checkpoints_.GetValue(run_index / kCheckpointInterval) != bit_offset) {
      return {};
    }
    const auto [prefix, kind] = GetPattern(codes[index]);
    const SuffixSize size = kSuffixSizes[kind];
    values[index] = kind == kAbsentValue ? std::string_view() : prefix;
    __builtin_prefetch(prefix.data());
    suffixed[suffixed_count] = {uint32_t(bit_offset), uint16_t(index), kind};
    suffixed_count += size.bit_count > 0 ? 1 : 0;
    bit_offset += size.bit_count;
    byte_count += prefix.size() + size.character_count;
  }
  if (suffixed_count == 0) return values;
  if (bit_offset > 8 * suffixes_.size() || byte_count > kMaxBlockBytes) return {};

  char* output = value_bytes_.Reserve(byte_count + kPaddingSize);
  for (const auto [offset, index, kind] : std::span(suffixed, suffixed_count)) {
    char* const suffix = CopyPaddedText(values[index], output);
    StoreSuffix(kind, suffixes_.data(), offset, suffix);
    char* const end = suffix + kSuffixSizes[kind].character_count;
    values[index] = {output, end};
    output = end;
  }
  return values;
}

bool StringColumnReader::MayContain(std::string_view value) {
  // The number in the last digits of value, by their count.
  std::array<uint64_t, kMaxSuffixDigits + 1> numbers{};
  uint64_t scale = 1;
  for (size_t count = 1; count <= std::min(value.size(), kMaxSuffixDigits); ++count, scale *= 10) {
    numbers[count] = numbers[count - 1] + scale * uint64_t(value[value.size() - count] - '0');
  }

  const std::span<const uint16_t> codes = DecodeCodes({0, runs_.GetRunCount()});
  size_t bit_offset = uint32_t(checkpoints_.GetValue(0));
  for (const uint16_t code : codes) {
    const auto [prefix, kind] = GetPattern(code);
    const SuffixSize size = kSuffixSizes[kind];
    if (kind == kAbsentValue || bit_offset + size.bit_count > 8 * suffixes_.size()) return true;
    const bool may_have_suffix =
        kind >= kRandomUuidSuffix ||
        LoadBits(suffixes_.data(), bit_offset, size.bit_count) == numbers[size.character_count];
    if (may_have_suffix && prefix.size() + size.character_count == value.size() &&
        value.starts_with(prefix))
      return true;
    bit_offset += size.bit_count;
  }
  return codes.empty();  // ReadRows reports a malformed column.
}

}  // namespace waybill
