// Temporary switches for journal/transport.md.
#pragma once

#include <cstdlib>
#include <string_view>

#include "runtime/clock.h"

#define WAYBILL_SWITCH(name)                                            \
  [] {                                                                  \
    static const int value = getenv(#name) ? atoi(getenv(#name)) : 0;   \
    return value;                                                       \
  }()

namespace waybill {
inline bool is_writer_process;
// Connections marked with SetDeferrable are not read before deadline.
void DeferInputUntil(TimePoint deadline);
// Writes and syncs through io_uring. on_done gets the result of the last operation.
void SubmitDurableWrite(int descriptor, uint64_t offset, std::string_view bytes,
                        absl::AnyInvocable<void(int)> on_done);
}  // namespace waybill
