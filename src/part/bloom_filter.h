// A blocked Bloom filter of 64-bit keys. A key sets two bits in each word of one 32-byte bucket,
// so a probe is one memory access. The bit positions are part of the format.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace waybill {

using FilterBucket = std::array<uint64_t, 4>;

// Borrows its buckets. A filter without buckets is absent, and may contain every key.
class BloomFilter {
 public:
  // keys must not be empty.
  static std::vector<FilterBucket> BuildBuckets(std::span<const uint64_t> keys,
                                                size_t bits_per_key) {
    constexpr size_t kBucketBits = 8 * sizeof(FilterBucket);
    std::vector<FilterBucket> buckets((keys.size() * bits_per_key + kBucketBits - 1) / kBucketBits);
    for (const uint64_t key : keys) {
      const Probe probe = ComputeProbe(key, buckets.size());
      FilterBucket& bucket = buckets[probe.bucket_index];
#pragma unroll
      for (size_t word = 0; word < bucket.size(); ++word) bucket[word] |= probe.GetMask(word);
    }
    return buckets;
  }

  BloomFilter() = default;
  explicit BloomFilter(std::span<const FilterBucket> buckets) : buckets_(buckets) {}

  bool IsPresent() const { return !buckets_.empty(); }

  bool MayContain(uint64_t key) const {
    if (!IsPresent()) return true;
    const Probe probe = ComputeProbe(key, buckets_.size());
    const FilterBucket& bucket = buckets_[probe.bucket_index];
    // The first two words reject 98% of the absent keys, so the branch is predictable.
    return (probe.TestWord(bucket, 0) & probe.TestWord(bucket, 1)) != 0 &&
           (probe.TestWord(bucket, 2) & probe.TestWord(bucket, 3)) != 0;
  }

 private:
  struct Probe {
    size_t bucket_index;
    uint64_t bit_selectors;

    // selector is 0 to 7. Selectors 2w and 2w + 1 belong to word w.
    uint64_t GetBitIndex(size_t selector) const {
      return bit_selectors >> (16 + 6 * selector) & 63;
    }
    uint64_t GetMask(size_t word) const {
      return uint64_t{1} << GetBitIndex(2 * word) | uint64_t{1} << GetBitIndex(2 * word + 1);
    }
    uint64_t TestWord(const FilterBucket& bucket, size_t word) const {
      return bucket[word] >> GetBitIndex(2 * word) & bucket[word] >> GetBitIndex(2 * word + 1) & 1;
    }
  };

  // The shipment hashes in one filter share their upper bits, so keys are mixed again.
  static uint64_t MixBits(uint64_t value) { return (value ^ value >> 32) * 0x9e3779b97f4a7c15; }

  static Probe ComputeProbe(uint64_t key, size_t bucket_count) {
    const uint64_t mixed = MixBits(key);
    return {(mixed >> 32) * bucket_count >> 32, MixBits(mixed)};
  }

  std::span<const FilterBucket> buckets_;
};

}  // namespace waybill
