// An experiment, linked with --wrap=epoll_wait and a tcmalloc whose operators are weak. The bits of
// WB_X select the variants.
#include <sys/epoll.h>
#include <sys/mman.h>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
extern "C" {
void* tc_new(size_t);
void tc_delete(void*);
void tc_delete_sized(void*, size_t);
size_t nallocx(size_t, int);
int __real_epoll_wait(int, epoll_event*, int, int);
extern char __data_start, _end;
}
constexpr size_t kChunk = 4096, kArena = 256 << 20, kN = kArena / kChunk;
struct Mag {
  uint32_t n;
  uint32_t size;
  void* p[7];
};
struct State {
  int x;
  char *cur, *end;
  uint32_t nfree, fresh, curi;
  uint64_t used;
  Mag m[48];
  uint16_t live[kN];
  uint32_t freel[kN];
  std::atomic<uint16_t> remote[kN];
};
static thread_local State* S;
static char* const arena = (char*)0x500000000000;
static State* G;
static inline size_t cls(size_t s) {
  return s <= 256 ? (s + 15) / 16 : [&] {
    int l = 63 - __builtin_clzl(s - 1);
    return 17 + (l - 8) * 4 + (((s - 1) >> (l - 2)) & 3);
  }();
}
static inline size_t clsize(size_t c) {
  return c <= 16 ? (c ? c * 16 : 16) : (size_t(5 + (c - 17) % 4) << (6 + (c - 17) / 4));
}
[[gnu::noinline]] static bool refill(State* s) {
  uint32_t o = s->curi;
  if (--s->live[o] == s->remote[o]) s->freel[s->nfree++] = o;
  uint32_t i;
  if (s->nfree)
    i = s->freel[--s->nfree];
  else
    i = s->fresh++;
  if (i >= kN) abort();
  s->curi = i;
  s->live[i] = 1;
  s->remote[i] = 0;
  s->cur = arena + i * kChunk;
  s->end = s->cur + kChunk;
  for (int k = 0; k < 12; ++k) __builtin_prefetch(s->cur + 64 * k, 1);
  return true;
}
extern "C" void* _Znwm(size_t n) {
  State* s = S;
  if (!s) return tc_new(n);
  if ((s->x & 4) && n <= 1024) {
    n = (n + 16 - (n != 0)) & ~size_t(15);
    if (s->cur + n > s->end) refill(s);
    char* p = s->cur;
    s->cur += n;
    ++s->live[s->curi];
    for (size_t k = 0; k < n; k += 64) __builtin_prefetch(p + 768 + k, 1);
    return p;
  }
  if ((s->x & 1) && n <= 8192) {
    size_t c = cls(n);
    Mag& m = s->m[c];
    s->used |= 1ul << c;
    if (m.n) {
      void* p = m.p[--m.n];
      if (s->x & 32) {
        for (size_t k = 0; k < n && k < 1024; k += 64) __builtin_prefetch((char*)p + k, 1);
        if (m.n) __builtin_prefetch(m.p[m.n - 1], 1);
      }
      return p;
    }
  }
  return tc_new(G->x & 1 && n <= 8192 ? clsize(cls(n)) : n);
}
static inline bool afree(void* p) {
  size_t o = (char*)p - arena;
  if (o >= kArena) return false;
  uint32_t i = o / kChunk;
  State* s = S;
  if (!s) {
    ++G->remote[i];
    return true;
  }
  if (--s->live[i] == 0)
    s->freel[s->nfree++] = i;
  else if (i == s->curi && s->live[i] == 1)
    s->cur = s->end - kChunk;
  return true;
}
extern "C" void _ZdlPv(void* p) {
  if (!afree(p)) tc_delete(p);
}
extern "C" size_t tc_malloc_size(void*);
extern "C" void _ZdlPvm(void* p, size_t n) {
  if (afree(p)) return;
  State* s = S;
  if (s && (s->x & 1) && n <= 8192 && p && (n <= 128 || (uintptr_t)p % 16 == 0)) {
    Mag& m = s->m[cls(n)];
    if (m.n < 7 && tc_malloc_size(p) >= clsize(cls(n))) {
      m.p[m.n++] = p;
      return;
    }
  }
  G && (G->x & 1) ? tc_delete(p) : tc_delete_sized(p, n);
}
extern "C" int __wrap_epoll_wait(int a, epoll_event* b, int c, int d) {
  int r = __real_epoll_wait(a, b, c, d);
  State* s = S;
  if (!s) return r;
  if (s->x & 16) {
    char* sp = (char*)__builtin_frame_address(0);
    for (int k = 1; k < 48; ++k) __builtin_prefetch(sp - 64 * k, 1);
    __builtin_prefetch(b[0].data.ptr);
    __builtin_prefetch((char*)b[0].data.ptr + 64);
  }
  if (s->x & 4)
    for (int k = 0; k < 12; ++k) __builtin_prefetch(s->cur + 64 * k, 1);
  return r;
}
[[gnu::constructor]] static void init() {
  const char* e = getenv("WB_X");
  int x = e ? atoi(e) : 0;
  if (x & 8) {
    char* b = (char*)((uintptr_t)&__data_start & ~((2ul << 20) - 1));
    size_t n = &_end - b, H = 2ul << 20;
    char* t = (char*)mmap(0, 2 * H, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    t += -(uintptr_t)t % H;
    madvise(t, H, MADV_HUGEPAGE);
    if (n > H) n = H;
    memcpy(t, b, n);
    if (mremap(t, H, H, MREMAP_MAYMOVE | MREMAP_FIXED, b) == MAP_FAILED) abort();
  }
  if (!(x & ~8)) return;
  char* m = (char*)mmap(arena - (2 << 20), kArena + (2 << 20), 3,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  madvise(m, kArena + (2 << 20), MADV_HUGEPAGE);
  G = (State*)m;
  G->x = x;
  G->fresh = 1;
  G->live[0] = 1;
  G->cur = arena;
  G->end = arena + kChunk;
  S = G;
}

extern "C" void* _Znam(size_t n) { return _Znwm(n); }
extern "C" void _ZdaPv(void* p) { _ZdlPv(p); }
extern "C" void _ZdaPvm(void* p, size_t n) { _ZdlPvm(p, n); }
