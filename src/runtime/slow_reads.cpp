#include "runtime/slow_reads.h"

namespace waybill {
namespace {

constexpr Duration kMinSlowReadLatency = 10ms;

thread_local Duration slow_read_time{};

}  // namespace

void RecordReadLatency(Duration latency) {
  if (latency >= kMinSlowReadLatency) slow_read_time += latency;
}

Duration GetSlowReadTime() { return slow_read_time; }

}  // namespace waybill
