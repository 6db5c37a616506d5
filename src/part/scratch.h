// Reusable temporary memory, so that a lookup allocates nothing.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <vector>

#include "common/bytes.h"

namespace waybill {

// Uninitialized memory that only grows.
template <typename Element>
class ScratchArray {
 public:
  // Returns at least size elements. The previous contents are lost.
  Element* Reserve(size_t size) {
    if (size > capacity_ || kIsSizeExact) [[unlikely]] {
      capacity_ = kIsSizeExact ? size : size + std::min(size / 4, 16 * kKiB);
      data_ = std::make_unique_for_overwrite<Element[]>(capacity_);
    }
    return data_.get();
  }
  size_t GetCapacity() const { return capacity_ * sizeof(Element); }

 private:
  // Spare capacity would hide an overrun from AddressSanitizer.
  static constexpr bool kIsSizeExact = __has_feature(address_sanitizer);

  std::unique_ptr<Element[]> data_;
  size_t capacity_ = 0;
};

using ScratchBuffer = ScratchArray<char>;

// Borrows a Value from a thread-local free list. Nested leases get different objects, so a visitor
// may read another part. An object whose GetCapacity() has become large is freed instead of kept.
template <typename Value>
class ScratchLease {
 public:
  ScratchLease() {
    auto& free_list = GetFreeList();
    if (free_list.empty()) {
      value_ = std::make_unique<Value>();
      return;
    }
    value_ = std::move(free_list.back());
    free_list.pop_back();
  }
  ~ScratchLease() {
    if (value_->GetCapacity() <= kMaxRetainedBytes) GetFreeList().push_back(std::move(value_));
  }
  ScratchLease(const ScratchLease&) = delete;
  ScratchLease& operator=(const ScratchLease&) = delete;

  Value& operator*() const { return *value_; }
  Value* operator->() const { return value_.get(); }

 private:
  static constexpr size_t kMaxRetainedBytes = 256 * kKiB;

  static std::vector<std::unique_ptr<Value>>& GetFreeList() {
    thread_local std::vector<std::unique_ptr<Value>> free_list;
    return free_list;
  }

  std::unique_ptr<Value> value_;
};

}  // namespace waybill
