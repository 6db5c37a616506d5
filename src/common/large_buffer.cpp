#include "common/large_buffer.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

#include "common/bytes.h"

namespace waybill {
namespace {

// Above a batch of `waybill ingest`, which therefore causes no page faults.
constexpr size_t kMinDecommitSize = 3 * kMiB;

}  // namespace

void FreeBuffer(std::string& buffer) {
  if (buffer.capacity() >= kMinDecommitSize) {
    const auto page_size = size_t(getpagesize());
    const size_t offset = -reinterpret_cast<uintptr_t>(buffer.data()) % page_size;
    madvise(buffer.data() + offset, (buffer.capacity() - offset) / page_size * page_size,
            MADV_DONTNEED);
  }
  std::string().swap(buffer);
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
