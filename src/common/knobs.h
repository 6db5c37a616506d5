#pragma once
#include <fcntl.h>
#include <sys/mman.h>
namespace waybill {
inline bool g_writer = false;
inline int Knob(int i) {
  static volatile int* k = (volatile int*)mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open("/dev/shm/wbknobs", O_RDONLY), 0);
  return k[i];
}
}
