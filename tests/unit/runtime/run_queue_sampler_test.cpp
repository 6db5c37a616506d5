#include "runtime/run_queue_sampler.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace waybill::internal {
namespace {

TEST(RunQueueSamplerTest, ReportsTheWaitForAnotherThreadOnTheSameCpu) {
  std::jthread([] {
    cpu_set_t cpus{};
    CPU_SET(sched_getcpu(), &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof cpus, &cpus), 0);
    RunQueueSampler sampler;
    TimePoint time;
    if (!sampler.TakeSample(time)) GTEST_SKIP() << "the kernel has no scheduler statistics";
    EXPECT_EQ(sampler.TakeSample(time + 1ms), std::nullopt);

    const std::jthread competitor([](const std::stop_token& token) {
      while (!token.stop_requested()) {
      }
    });
    // The scheduler eventually gives the competitor a whole time slice.
    while (sampler.TakeSample(time += 1s).value() < 200us) std::this_thread::yield();
  });
}

}  // namespace
}  // namespace waybill::internal
