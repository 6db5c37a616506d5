// With LD_PRELOAD, puts std::chrono::system_clock 400 days ahead. libfaketime would also shift the
// deadline of the event loop's monotonic timer.
#include <chrono>
#include <ctime>

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return time_point(days(400) + seconds(time.tv_sec) + nanoseconds(time.tv_nsec));
}
