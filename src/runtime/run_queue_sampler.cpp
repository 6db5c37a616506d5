#include "runtime/run_queue_sampler.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <utility>

namespace waybill::internal {
namespace {

constexpr Duration kSampleInterval = 50ms;

}  // namespace

std::optional<Duration> RunQueueSampler::TakeSample(TimePoint now) {
  if (now < due_time_) return std::nullopt;
  due_time_ = now + kSampleInterval;
  if (!file_) file_.emplace(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 64> text{};
  if (pread(file_->Get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
  int64_t run_ns = 0;
  int64_t wait_ns = 0;
  int64_t slice_count = 0;
  std::istringstream(text.data()) >> run_ns >> wait_ns >> slice_count;
  const Duration wait(wait_ns);
  return (wait - std::exchange(total_wait_, wait)) /
         std::max<int64_t>(slice_count - std::exchange(total_slice_count_, slice_count), 1);
}

}  // namespace waybill::internal
