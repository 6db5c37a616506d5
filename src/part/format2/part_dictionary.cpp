#include "part/format2/part_dictionary.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "part/part_format.h"

namespace waybill {
namespace {

// A lookup needs the whole dictionary in memory, so each column's share is limited. This also keeps
// a code within 16 bits.
constexpr size_t kMaxColumnBytes = 96 * kKiB;
constexpr size_t kBytesPerPattern = sizeof(uint32_t) + sizeof(SuffixKind);

uint32_t MakeDictionaryId(uint64_t checksum) { return uint32_t(checksum) | 1; }

// Counts the shipments in which each pattern of one column occurs. Repetitions within a shipment
// gain nothing from the part's dictionary, since the block's own has them.
class PatternCounter {
 public:
  void AddPattern(const Pattern& pattern, uint64_t shipment_hash) {
    const size_t index = patterns_.InsertPattern(PatternKey(pattern));
    if (index == counts_.size()) counts_.push_back({.last_shipment_hash = ~shipment_hash});
    Count& count = counts_[index];
    count.shipment_count +=
        std::exchange(count.last_shipment_hash, shipment_hash) != shipment_hash ? 1 : 0;
  }
  size_t GetPatternCount() const { return counts_.size(); }

  void SelectPatterns(bool is_whole_part, PatternTable& output) const {
    const size_t min_count = ChooseMinCount(is_whole_part);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < counts_.size(); ++index) {
      if (counts_[index].shipment_count >= min_count) indexes.push_back(index);
    }
    std::ranges::stable_sort(indexes, std::greater(),
                             [this](size_t index) { return counts_[index].shipment_count; });
    size_t byte_count = 0;
    for (const size_t index : indexes) {
      const Pattern pattern = patterns_.GetList().GetPattern(index);
      const size_t size = kBytesPerPattern + pattern.prefix.size();
      if (byte_count + size > kMaxColumnBytes) continue;
      byte_count += size;
      output.InsertPattern(PatternKey(pattern));
    }
  }

 private:
  struct Count {
    size_t shipment_count = 0;
    uint64_t last_shipment_hash = 0;
  };

  size_t ChooseMinCount(bool is_whole_part) const {
    // The dictionary is stored twice, so a pattern saves bytes from its third use.
    if (is_whole_part) return 3;
    size_t total_count = 0;
    size_t singleton_count = 0;
    for (const Count& count : counts_) {
      total_count += count.shipment_count;
      singleton_count += count.shipment_count == 1 ? 1 : 0;
    }
    // Few singletons indicate a small set of values, all of which will recur.
    return singleton_count <= total_count / 8 ? 1 : 2;
  }

  PatternTable patterns_;
  std::vector<Count> counts_;
};

void AppendPatterns(const PatternTable& patterns, std::string& output) {
  const PatternList list = patterns.GetList();
  AppendValue(output, uint16_t(list.pattern_count));
  output.append(list.offsets, (list.pattern_count + 1) * sizeof(uint32_t));
  output.append(list.suffix_kinds, list.suffix_kinds + list.pattern_count);
  output.append(patterns.GetText());
}

bool ParsePatterns(ByteReader& reader, PatternList& list) {
  list.pattern_count = reader.ReadValue<uint16_t>();
  list.offsets = reader.ReadBytes((list.pattern_count + 1) * sizeof(uint32_t)).data();
  list.suffix_kinds = reinterpret_cast<const uint8_t*>(reader.ReadBytes(list.pattern_count).data());
  if (reader.HasFailed()) return false;
  bool is_ascending = true;
  for (size_t index = 0; index < list.pattern_count; ++index) {
    is_ascending &= list.GetOffset(index) <= list.GetOffset(index + 1);
  }
  list.text = reader.ReadBytes(list.GetOffset(list.pattern_count)).data();
  return is_ascending && !reader.HasFailed();
}

}  // namespace

TrainedDictionary::TrainedDictionary(std::span<const RowView> sample, bool is_whole_part,
                                     std::string_view curve_bytes) {
  std::array<PatternCounter, kStringColumnCount> counters;
  PatternCounter locations_with_coordinates;
  ScratchBuffer buffer;
  PackedSuffix suffix{};
  for (const RowView row : sample) {
    ColumnValues values(row);
    char* const location =
        buffer.Reserve(kLeadingPaddingSize + row.GetBytes().size()) + kLeadingPaddingSize;
    locations_with_coordinates.AddPattern(
        MakeWholePattern(values.EncodeLocation(/*includes_coordinates=*/true, location)),
        row.GetHash());
    values.strings[kLocationColumn] =
        values.EncodeLocation(/*includes_coordinates=*/false, location);
#pragma unroll
    for (size_t column = 0; column < kStringColumnCount; ++column) {
      const std::string_view value = values.strings[column];
      counters[column].AddPattern(kStringColumnTraits[column].has_suffixes
                                      ? SplitSuffix(value, suffix)
                                      : MakeWholePattern(value),
                                  row.GetHash());
    }
  }
  // Coordinates that are measured for each event would make every location distinct.
  has_coordinates = 2 * locations_with_coordinates.GetPatternCount() <=
                    3 * counters[kLocationColumn].GetPatternCount();
  if (has_coordinates) counters[kLocationColumn] = std::move(locations_with_coordinates);

  page.resize(PartDictionary::kHeaderSize);
  for (size_t column = 0; column < kStringColumnCount; ++column) {
    counters[column].SelectPatterns(is_whole_part, columns[column]);
    AppendPatterns(columns[column], page);
  }
  const size_t curve_offset = page.size();
  page.append(curve_bytes).append(kPaddingSize, '\0');
  ByteReader curve_reader(std::string_view(page).substr(curve_offset));
  curves = StampCurves::Parse(curve_reader);  // The padding alone gives absent curves.
  const uint64_t checksum =
      ComputeChecksum(std::string_view(page).substr(PartDictionary::kHeaderSize));
  StoreValue(StoreValue(page.data(), uint32_t(page.size())), checksum);
  id = MakeDictionaryId(checksum);
}

StatusOr<std::shared_ptr<const PartDictionary>> PartDictionary::Parse(std::string_view page,
                                                                      ScratchBuffer buffer) {
  auto dictionary = std::make_shared<PartDictionary>();
  dictionary->buffer_ = std::move(buffer);
  ByteReader reader(page);
  bool is_valid = reader.ReadValue<uint32_t>() == page.size();
  const auto checksum = reader.ReadValue<uint64_t>();
  is_valid &= checksum == ComputeChecksum(reader.GetRemaining());
  for (PatternList& list : dictionary->columns_) is_valid &= ParsePatterns(reader, list);
  if (reader.GetRemaining().size() > kPaddingSize) dictionary->curves_ = StampCurves::Parse(reader);
  if (!is_valid || reader.HasFailed() || reader.GetRemaining().size() != kPaddingSize) {
    return MakeCorruptionError("dictionary of {} bytes is malformed", page.size());
  }
  dictionary->id_ = MakeDictionaryId(checksum);
  return dictionary;
}

}  // namespace waybill
