#include "process/huge_pages.h"

#include <link.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <span>

#include "common/bytes.h"

namespace waybill {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;

int CollapseSegments(dl_phdr_info* object, size_t /*size*/, void* /*argument*/) {
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
    void* const address = reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr);
    // This lets a later page fault map the huge page that another process is creating now.
    madvise(address, segment.p_memsz, MADV_HUGEPAGE);
    madvise(address, segment.p_memsz / kHugePageSize * kHugePageSize, MADV_COLLAPSE);
  }
  return 1;  // The first object is the executable, and this ends the iteration.
}

}  // namespace

void MapExecutableWithHugePages() { dl_iterate_phdr(CollapseSegments, nullptr); }

}  // namespace waybill
