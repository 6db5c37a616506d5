#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <string>
namespace waybill {
inline int64_t Ctl(int index, int64_t fallback = 0) {
  static volatile int64_t* base = []() -> int64_t* {
    const char* d = getenv("WAYBILL_TRACE");
    if (!d) return nullptr;
    int fd = open((std::string(d) + "/ctl").c_str(), O_RDONLY);
    if (fd < 0) return nullptr;
    return (int64_t*)mmap(nullptr, 4096, PROT_READ, MAP_SHARED, fd, 0);
  }();
  return base && base[index] ? base[index] : fallback;
}
inline bool g_is_writer = false, g_is_lazy = false;
inline int g_waiting_calls = 0;
inline void WaitForWindow() {
  if (!Ctl(6)) return;
  timespec t; clock_gettime(CLOCK_REALTIME, &t);
  const int64_t tick = Ctl(0, 20) * 1000, phase = (t.tv_sec * 1000000ll + t.tv_nsec / 1000) % tick;
  const int64_t first = Ctl(6) * 1000, last = tick - 2000;
  if (phase < first) usleep(first - phase); else if (phase > last) usleep(tick - phase + first);
}
inline void Trace(uint64_t kind, uint64_t a = 0, uint64_t b = 0) {
  static uint64_t* base = []() -> uint64_t* {
    const char* d = getenv("WAYBILL_TRACE");
    if (!d) return nullptr;
    int fd = open((std::string(d) + "/" + std::to_string(getpid())).c_str(), O_RDWR | O_CREAT, 0644);
    if (ftruncate(fd, 64 << 20)) return nullptr;
    return (uint64_t*)mmap(nullptr, 64 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  }();
  static size_t n = 0;
  if (!base || n + 4 > (8 << 20)) return;
  timespec t; clock_gettime(CLOCK_REALTIME, &t);
  base[n++] = t.tv_sec * 1000000ull + t.tv_nsec / 1000; base[n++] = kind; base[n++] = a; base[n++] = b;
}
}
