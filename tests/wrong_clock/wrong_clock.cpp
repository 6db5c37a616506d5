// With LD_PRELOAD, puts std::chrono::system_clock 400 days ahead, or by
// WAYBILL_CLOCK_OFFSET_SECONDS. libfaketime would also shift the
// deadline of the event loop's monotonic timer.
#include <chrono>
#include <cstdlib>
#include <ctime>

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  static const char* const offset_text = std::getenv("WAYBILL_CLOCK_OFFSET_SECONDS");
  const seconds offset = offset_text ? seconds(std::strtol(offset_text, nullptr, 10)) : days(400);
  return time_point(offset + seconds(time.tv_sec) + nanoseconds(time.tv_nsec));
}
