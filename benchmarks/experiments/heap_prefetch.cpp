// An experiment, linked with --wrap=epoll_wait and a tcmalloc whose operators are weak. The bits of
// WB_X select the variants.
#include <sys/epoll.h>
#include <cstdint>
#include <cstdlib>
extern "C" {
void* tc_new(size_t);
void tc_delete_sized(void*, size_t);
int __real_epoll_wait(int, epoll_event*, int, int);
}
struct State {
  int x;
  unsigned n;
  uint32_t pos[1];
  void* ring[128];
  void* cls[32][4];
  uint8_t cn[32];
};
static thread_local State S;
static inline size_t cls(size_t s) {
  return s <= 256   ? (s + 15) / 16
         : s > 3072 ? 31
                    : [&] {
                        int l = 63 - __builtin_clzl(s - 1);
                        return 17 + (l - 8) * 4 + (((s - 1) >> (l - 2)) & 3);
                      }();
}
extern "C" void _ZdlPvm(void* p, size_t n) {
  State& s = S;
  if (s.x & 1) s.ring[s.n++ & 63] = p;
  if (s.x & 2) {
    size_t c = cls(n);
    s.cls[c][s.cn[c]++ & 3] = p;
  }
  if (s.x & 8) s.ring[(uintptr_t(p) * 0x9e3779b97f4a7c15) >> 57] = p;
  tc_delete_sized(p, n);
}
extern "C" int __wrap_epoll_wait(int a, epoll_event* b, int c, int d) {
  int r = __real_epoll_wait(a, b, c, d);
  State& s = S;
  if (s.x & 1)
    for (int i = 0; i < 64; ++i) __builtin_prefetch(s.ring[i], 1);
  if (s.x & 8)
    for (void* p : s.ring) __builtin_prefetch(p, 1);
  if (s.x & 2)
    for (auto& c : s.cls)
      for (void* p : c) __builtin_prefetch(p, 1);
  if (s.x & 4) {
    constexpr size_t z[] = {16,  32,  48,  64,  80,  96,   112,  128,  144, 160,
                            176, 192, 208, 224, 240, 256,  288,  320,  384, 448,
                            512, 576, 640, 768, 896, 1024, 1280, 1536, 2048};
    void* p[29];
    for (int i = 0; i < 29; ++i) p[i] = tc_new(z[i]);
    for (int i = 0; i < 29; ++i) {
      __builtin_prefetch(*(void**)p[i], 1);
      tc_delete_sized(p[i], z[i]);
    }
  }
  return r;
}
[[gnu::constructor]] static void init() {
  const char* e = getenv("WB_X");
  S.x = e ? atoi(e) : 0;
}
