// A blocked Bloom filter of 64-bit keys. A key sets two bits in each word of one 32-byte bucket,
// so a probe is one memory access. The bit positions are part of the format.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace waybill {

using FilterBucket = std::array<uint64_t, 4>;

// The bits of one key. They do not depend on the filter, so many probes can share them.
class FilterKey {
 public:
  FilterKey() = default;
  explicit FilterKey(uint64_t key) : bucket_selector_(MixBits(key) >> 32) {
    const uint64_t selectors = MixBits(MixBits(key)) >> 16;
#pragma unroll
    for (size_t word = 0; word < masks_.size(); ++word) {
      masks_[word] = uint64_t{1} << (selectors >> 12 * word & 63) |
                     uint64_t{1} << (selectors >> (12 * word + 6) & 63);
    }
  }

  size_t GetBucketIndex(size_t bucket_count) const { return bucket_selector_ * bucket_count >> 32; }

  void SetBits(FilterBucket& bucket) const {
#pragma unroll
    for (size_t word = 0; word < masks_.size(); ++word) bucket[word] |= masks_[word];
  }

  bool TestBits(const FilterBucket& bucket) const {
    uint64_t missing_bits = 0;
#pragma unroll
    for (size_t word = 0; word < masks_.size(); ++word)
      missing_bits |= masks_[word] & ~bucket[word];
    return missing_bits == 0;
  }

 private:
  // The shipment hashes in one filter share their upper bits, so keys are mixed again.
  static uint64_t MixBits(uint64_t value) { return (value ^ value >> 32) * 0x9e3779b97f4a7c15; }

  uint64_t bucket_selector_ = 0;
  FilterBucket masks_{};
};

// Borrows its buckets. A filter without buckets is absent, and may contain every key.
class BloomFilter {
 public:
  // keys must not be empty.
  static std::vector<FilterBucket> BuildBuckets(std::span<const uint64_t> keys,
                                                size_t bits_per_key) {
    constexpr size_t kBucketBits = 8 * sizeof(FilterBucket);
    std::vector<FilterBucket> buckets((keys.size() * bits_per_key + kBucketBits - 1) / kBucketBits);
    for (const uint64_t key : keys) {
      const FilterKey bits(key);
      bits.SetBits(buckets[bits.GetBucketIndex(buckets.size())]);
    }
    return buckets;
  }

  BloomFilter() = default;
  explicit BloomFilter(std::span<const FilterBucket> buckets) : buckets_(buckets) {}

  bool IsPresent() const { return !buckets_.empty(); }
  std::span<const FilterBucket> GetBuckets() const { return buckets_; }

  bool MayContain(const FilterKey& key) const {
    return !IsPresent() || key.TestBits(*FindBucket(key));
  }
  bool MayContain(uint64_t key) const { return !IsPresent() || MayContain(FilterKey(key)); }
  void PrefetchBucket(uint64_t key) const { __builtin_prefetch(FindBucket(FilterKey(key))); }

 private:
  const FilterBucket* FindBucket(const FilterKey& key) const {
    return buckets_.data() + key.GetBucketIndex(buckets_.size());
  }

  std::span<const FilterBucket> buckets_;
};

}  // namespace waybill
