// Times an operation that starts with cold processor caches and TLBs, as it does in a node that
// shares its cores with other processes.
#pragma once

#include <benchmark/benchmark.h>

#include <chrono>
#include <ctime>
#include <vector>

#include "common/bytes.h"

namespace waybill {

inline constexpr int kColdIterationCount = 100;

inline void UseColdTimer(benchmark::internal::Benchmark* benchmark) {
  benchmark->UseManualTime()->Iterations(kColdIterationCount)->Unit(benchmark::kMicrosecond);
}

// Sets the iteration's time to the thread CPU time of operation.
template <typename Operation>
void TimeWithColdCaches(benchmark::State& state, Operation operation) {
  static const std::vector<char> kEvictionBuffer(64 * kMiB, 1);
  char sum = 0;
  for (size_t offset = 0; offset < kEvictionBuffer.size(); offset += 64) {
    sum ^= kEvictionBuffer[offset];
  }
  benchmark::DoNotOptimize(sum);

  const auto get_cpu_seconds = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return double(time.tv_sec) + 1e-9 * double(time.tv_nsec);
  };
  get_cpu_seconds();  // Warms the clock's own code.
  const double start_seconds = get_cpu_seconds();
  operation();
  state.SetIterationTime(get_cpu_seconds() - start_seconds);
}

}  // namespace waybill
