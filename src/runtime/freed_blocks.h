// The allocator reuses the block of each size that was freed last. After a sleep those blocks have
// left the CPU's caches, and one miss after the other would delay each allocation. See
// journal/event-loop-cost.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace waybill {

// The addresses of a thread's last freed blocks. They are only hints, and never dereferenced.
class FreedBlocks {
 public:
  void RecordBlock(const void* block, size_t size) {
    // Approximates tcmalloc's size classes.
    const size_t index = std::min({size / 16, 16 + size / 128, kClassCount - 1});
    blocks_[index][counts_[index]++ % kBlocksPerClass] = block;
  }

  void PrefetchBlocks() const {
    for (const auto& blocks : blocks_) {
      for (const void* block : blocks) __builtin_prefetch(block, /*rw=*/1);
    }
  }

 private:
  static constexpr size_t kClassCount = 32;
  static constexpr size_t kBlocksPerClass = 4;

  std::array<uint8_t, kClassCount> counts_{};
  std::array<std::array<const void*, kBlocksPerClass>, kClassCount> blocks_{};
};

// The executable's operator delete fills it.
inline constinit thread_local FreedBlocks freed_blocks;

}  // namespace waybill
