#include "common/large_buffer.h"

#include "common/bytes.h"

namespace waybill {

// The C library's allocator unmaps large blocks by itself.
[[gnu::weak]] void TrimHeap() {}

void FreeBuffer(std::string& buffer) {
  const bool is_large = buffer.capacity() >= kMiB;
  std::string().swap(buffer);
  if (is_large) TrimHeap();
}

void ReserveBuffer(std::string& buffer, size_t capacity) {
  if (capacity <= buffer.capacity()) return;
  std::string larger_buffer;
  larger_buffer.reserve(capacity);
  larger_buffer += buffer;
  FreeBuffer(buffer);
  buffer.swap(larger_buffer);
}

}  // namespace waybill
