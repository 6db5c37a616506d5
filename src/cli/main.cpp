#include <cstdlib>

#include "cli/flags/command_line.h"
#include "process/system.h"
#include "runtime/file_modes.h"

#ifdef WAYBILL_USE_TCMALLOC
#include <gperftools/malloc_extension.h>
#include <sys/mman.h>

#include <algorithm>

#include "common/large_buffer.h"

namespace {

// Grows the heap by transparent huge pages, which shorten the page table walks after a wake-up.
class HugePageAllocator final : public SysAllocator {
 public:
  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    constexpr size_t kHugePageSize = size_t{2} << 20;
    size += -size % kHugePageSize;
    void* const memory = base_->Alloc(size, actual_size, std::max(alignment, kHugePageSize));
    if (memory != nullptr) madvise(memory, size, MADV_HUGEPAGE);
    return memory;
  }

 private:
  SysAllocator* const base_ = MallocExtension::instance()->GetSystemAllocator();
};

}  // namespace

void waybill::TrimHeap() {
  // Enough that a steady stream of large requests causes few page faults.
  constexpr size_t kMaxFreeBytes = size_t{32} << 20;
  size_t free_bytes = 0;
  MallocExtension* const heap = MallocExtension::instance();
  heap->GetNumericProperty("tcmalloc.pageheap_free_bytes", &free_bytes);
  if (free_bytes > kMaxFreeBytes) heap->ReleaseFreeMemory();
}
#endif

// It must precede the static initializers, because one of them opens descriptors.
[[gnu::section(".preinit_array"), gnu::used]] static constexpr auto kReserveDescriptors =
    &waybill::ReserveStandardDescriptors;

int main(int argc, char** argv) {
#ifdef WAYBILL_USE_TCMALLOC
  MallocExtension::instance()->SetSystemAllocator(new HugePageAllocator);
#endif
  waybill::RestrictUmask();
  // gRPC's default resolver waits for DNS even if /etc/hosts has the name. No thread runs yet.
  setenv("GRPC_DNS_RESOLVER", "native", 0);
  return waybill::RunCommandLine(argc, argv);
}
