#include "index/index_page.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace waybill {
namespace {

// A probe decodes half of this many keys on average.
constexpr size_t kKeysPerRestart = 64;
constexpr int kCountOrder = 1;
// Lets a reader load a word at any bit.
constexpr size_t kPaddingSize = sizeof(uint64_t);

struct PageHeader {
  uint32_t key_count;
  uint32_t value_count;
  uint8_t key_order;    // Of the differences between keys.
  uint8_t index_order;  // Of the differences between the value indexes of a key.
  uint16_t reserved;
};

struct [[gnu::packed]] Restart {
  uint64_t key;
  uint32_t bit_offset;
};

// Numbers have at most kIndexKeyBits bits, and are exponential Golomb codes.
class BitWriter {
 public:
  void WriteBits(uint64_t bits, int width) {
    if (bytes_.size() < bit_count_ / 8 + 2 * kPaddingSize) {
      bytes_.resize(2 * bytes_.size() + 2 * kPaddingSize);
    }
    char* const word = bytes_.data() + bit_count_ / 8;
    bits &= (uint64_t{1} << width) - 1;
    StoreValue(word, uint8_t(*word) | bits << bit_count_ % 8);
    bit_count_ += width;
  }

  void WriteNumber(uint64_t number, int order) {
    const uint64_t quotient = (number >> order) + 1;
    const int width = std::bit_width(quotient) - 1;
    WriteBits(uint64_t{1} << width, width + 1);
    WriteBits(quotient << order | (number & ((uint64_t{1} << order) - 1)), width + order);
  }

  size_t GetBitCount() const { return bit_count_; }
  std::string_view GetPaddedBytes() const { return {bytes_.data(), bit_count_ / 8 + kPaddingSize}; }

 private:
  std::string bytes_;
  size_t bit_count_ = 0;
};

class BitReader {
 public:
  // padded_bytes has at least kPaddingSize bytes.
  BitReader(std::string_view padded_bytes, size_t bit_offset)
      : bytes_(padded_bytes.data()),
        end_offset_(8 * (padded_bytes.size() - kPaddingSize + 1)),
        bit_offset_(bit_offset) {}

  uint64_t ReadBits(int width) {
    const uint64_t bits = PeekWord() & ((uint64_t{1} << width) - 1);
    bit_offset_ += width;
    return bits;
  }

  uint64_t ReadNumber(int order) {
    const int width = std::countr_zero(PeekWord());
    if (width + order > kIndexKeyBits) [[unlikely]] {
      bit_offset_ = end_offset_;
      return 0;
    }
    bit_offset_ += width + 1;
    return ReadBits(width + order) + (((uint64_t{1} << width) - 1) << order);
  }

  bool HasFailed() const { return bit_offset_ >= end_offset_; }

 private:
  uint64_t PeekWord() const {
    return HasFailed() ? 0 : LoadValue<uint64_t>(bytes_ + bit_offset_ / 8) >> bit_offset_ % 8;
  }

  const char* bytes_;
  size_t end_offset_;
  size_t bit_offset_;
};

// Chooses an order from the mean width of the numbers, which an outlier hardly changes.
class OrderEstimator {
 public:
  void AddNumber(uint64_t number) {
    width_sum_ += std::bit_width(number);
    ++count_;
  }
  uint8_t GetOrder() const {
    return uint8_t(std::min<size_t>(width_sum_ / std::max<size_t>(count_, 1), kIndexKeyBits - 1));
  }

 private:
  size_t width_sum_ = 0;
  size_t count_ = 0;
};

Status MakeMalformedPageError(std::string_view page) {
  return MakeError(StatusCode::kDataLoss, "index page of {} bytes is malformed", page.size());
}

class PageReader {
 public:
  PageReader(std::string_view page, size_t value_size) : value_size_(value_size) {
    ByteReader reader(page);
    header_ = reader.ReadValue<PageHeader>();
    restart_count_ = (size_t{header_.key_count} + kKeysPerRestart - 1) / kKeysPerRestart;
    values_ = reader.ReadBytes(header_.value_count * value_size).data();
    restarts_ = reader.ReadBytes(restart_count_ * sizeof(Restart)).data();
    bits_ = reader.GetRemaining();
  }

  bool IsValid() const {
    return header_.key_count > 0 && header_.value_count > 0 && bits_.size() >= kPaddingSize;
  }
  size_t GetRestartCount() const { return restart_count_; }
  Restart GetRestart(size_t index) const {
    return LoadValue<Restart>(restarts_ + index * sizeof(Restart));
  }
  IndexValue GetValue(size_t index) const {
    IndexValue value;
    std::memcpy(static_cast<void*>(&value), values_ + index * value_size_, value_size_);
    return value;
  }

  // Calls visit(key, value_index) for the postings of a restart, up to last_key. Returns false if
  // they are malformed.
  template <typename Visitor>
  bool VisitPostings(size_t restart_index, uint64_t last_key, Visitor visit) const {
    const Restart restart = GetRestart(restart_index);
    BitReader reader(bits_, restart.bit_offset);
    const int index_width = std::bit_width(header_.value_count - 1);
    const size_t key_count =
        std::min(kKeysPerRestart, header_.key_count - restart_index * kKeysPerRestart);
    uint64_t key = restart.key;
    for (size_t key_index = 0; key_index < key_count; ++key_index) {
      if (key_index > 0) key += reader.ReadNumber(header_.key_order) + 1;
      if (key > last_key) break;
      uint64_t remaining_count = reader.ReadNumber(kCountOrder);
      for (uint64_t value_index = reader.ReadBits(index_width);;
           value_index += reader.ReadNumber(header_.index_order) + 1) {
        if (value_index >= header_.value_count || reader.HasFailed()) return false;
        visit(key, value_index);
        if (remaining_count-- == 0) break;
      }
    }
    return !reader.HasFailed();
  }

 private:
  size_t value_size_;
  PageHeader header_{};
  size_t restart_count_ = 0;
  const char* values_ = nullptr;
  const char* restarts_ = nullptr;
  std::string_view bits_;
};

}  // namespace

void IndexPageEncoder::AddKey(uint64_t key, std::span<const IndexValue> values) {
  WAYBILL_CHECK(!values.empty() && key >> kIndexKeyBits == 0);
  WAYBILL_CHECK(keys_.empty() || key > keys_.back().key);
  keys_.push_back({key, values.size()});
  for (const IndexValue& value : values) {
    const auto [element, is_new] = ids_by_value_.try_emplace(value, values_.size());
    if (is_new) values_.push_back(value);
    value_ids_.push_back(element->second);
  }
}

size_t IndexPageEncoder::EstimateSize() const {
  constexpr size_t kBytesPerKey = 4;
  constexpr size_t kPostingsPerByte = 2;
  return values_.size() * value_size_ + keys_.size() * kBytesPerKey +
         value_ids_.size() / kPostingsPerByte;
}

void IndexPageEncoder::FinishPage(std::string& output) {
  std::vector<uint32_t> sorted_ids(values_.size());
  std::iota(sorted_ids.begin(), sorted_ids.end(), 0);
  std::sort(sorted_ids.begin(), sorted_ids.end(),
            [this](uint32_t left, uint32_t right) { return values_[left] < values_[right]; });
  std::vector<uint32_t> indexes_by_id(values_.size());
  for (size_t index = 0; index < sorted_ids.size(); ++index) {
    indexes_by_id[sorted_ids[index]] = index;
  }
  std::vector<uint32_t>& indexes = value_ids_;
  for (uint32_t& id : indexes) id = indexes_by_id[id];

  OrderEstimator key_gaps;
  OrderEstimator index_gaps;
  for (size_t key_index = 0, first = 0; key_index < keys_.size(); ++key_index) {
    if (key_index > 0) key_gaps.AddNumber(keys_[key_index].key - keys_[key_index - 1].key - 1);
    const size_t end = first + keys_[key_index].value_count;
    while (++first < end) index_gaps.AddNumber(indexes[first] - indexes[first - 1] - 1);
  }
  const PageHeader header{uint32_t(keys_.size()), uint32_t(values_.size()), key_gaps.GetOrder(),
                          index_gaps.GetOrder()};
  AppendValue(output, header);
  for (const uint32_t id : sorted_ids) output += GetValueBytes(values_[id]).substr(0, value_size_);

  BitWriter writer;
  for (size_t key_index = 0, first = 0; key_index < keys_.size(); ++key_index) {
    const auto [key, value_count] = keys_[key_index];
    if (key_index % kKeysPerRestart == 0) {
      AppendValue(output, Restart{key, uint32_t(writer.GetBitCount())});
    } else {
      writer.WriteNumber(key - keys_[key_index - 1].key - 1, header.key_order);
    }
    writer.WriteNumber(value_count - 1, kCountOrder);
    writer.WriteBits(indexes[first], std::bit_width(header.value_count - 1));
    for (const size_t end = first + value_count; ++first < end;) {
      writer.WriteNumber(indexes[first] - indexes[first - 1] - 1, header.index_order);
    }
  }
  output += writer.GetPaddedBytes();
  keys_.clear();
  value_ids_.clear();
  values_.clear();
  ids_by_value_.clear();
}

Status FindPageValues(std::string_view page, size_t value_size, uint64_t key,
                      std::vector<IndexValue>& values) {
  const PageReader reader(page, value_size);
  if (!reader.IsValid()) return MakeMalformedPageError(page);
  size_t restart_index = 0;
  for (size_t end = reader.GetRestartCount(); end - restart_index > 1;) {
    const size_t middle = (restart_index + end) / 2;
    (reader.GetRestart(middle).key <= key ? restart_index : end) = middle;
  }
  const auto add_value = [&](uint64_t posting_key, size_t value_index) {
    if (posting_key == key) values.push_back(reader.GetValue(value_index));
  };
  return reader.VisitPostings(restart_index, key, add_value) ? OkStatus()
                                                             : MakeMalformedPageError(page);
}

Status DecodeIndexPage(std::string_view page, size_t value_size, std::vector<Posting>& postings) {
  const PageReader reader(page, value_size);
  bool is_valid = reader.IsValid();
  // Each further posting takes at least a bit, unless restarts overlap.
  const size_t max_size = postings.size() + 8 * page.size();
  const auto add_posting = [&](uint64_t key, size_t value_index) {
    postings.push_back({key, reader.GetValue(value_index)});
  };
  for (size_t index = 0; is_valid && index < reader.GetRestartCount(); ++index) {
    is_valid = reader.VisitPostings(index, UINT64_MAX, add_posting) && postings.size() <= max_size;
  }
  return is_valid ? OkStatus() : MakeMalformedPageError(page);
}

}  // namespace waybill
