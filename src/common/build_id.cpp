#include "common/build_id.h"

#include <link.h>

#include <span>

#include "common/hash.h"

namespace waybill {

uint64_t GetBuildId() {
  const auto hash_notes = [](dl_phdr_info* object, size_t /*size*/, void* result) {
    uint64_t& hash = *static_cast<uint64_t*>(result);
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_NOTE) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* const bytes = reinterpret_cast<const char*>(object->dlpi_addr + segment.p_vaddr);
      hash = ComputeChecksum({bytes, segment.p_memsz}, hash);
    }
    return 1;  // The first object is the executable.
  };
  uint64_t hash = 0;
  dl_iterate_phdr(hash_notes, &hash);
  return hash;
}

}  // namespace waybill
