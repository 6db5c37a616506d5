#include "metrics/scrape_jobs.h"

#include <gtest/gtest.h>

#include <latch>

#include "runtime/event_loop.h"

namespace waybill {
namespace {

Task<> SleepBriefly(Clock& clock) { co_await SleepFor(clock, 1ms); }

Task<> RunBlockedJob(const ScrapeJobs& jobs, std::latch& latch) {
  (co_await jobs.RunJob([&latch] {
    latch.wait();
    return 0;
  })).IgnoreError();
}

TEST(ScrapeJobsTest, CountsTheJobsOfCancelledScrapes) {
  std::latch latch(1);
  EventLoop loop;
  Clock& clock = loop.GetRuntime().clock;
  const ScrapeJobs jobs(loop.GetRuntime().workers);
  const auto run_job = [&] { return loop.RunTask(jobs.RunJob([] { return 7; })); };
  {
    TaskScope scrapes;
    for (int index = 0; index < ScrapeJobs::kMaxJobCount; ++index)
      scrapes.Spawn(RunBlockedJob(jobs, latch));
    loop.RunTask(SleepBriefly(clock));
  }
  EXPECT_EQ(run_job().status().code(), StatusCode::kResourceExhausted);
  latch.count_down();
  while (run_job().value_or(0) != 7) loop.RunTask(SleepBriefly(clock));
}

}  // namespace
}  // namespace waybill
