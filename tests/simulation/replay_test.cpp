#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster/simulation.h"

namespace waybill {
namespace {

// The second run sees different heap addresses, and whatever global state the first one left.
TEST(ReplayTest, SeedReplaysExactlyWithinOneProcess) {
  constexpr uint64_t kSeedCount = 20;
  std::set<uint64_t> trace_hashes;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const SimulationResult first = RunSimulation(seed, /*is_verbose=*/false);
    const SimulationResult second = RunSimulation(seed, /*is_verbose=*/false);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
    trace_hashes.insert(first.trace_hash);
  }
  EXPECT_EQ(trace_hashes.size(), kSeedCount);
}

}  // namespace
}  // namespace waybill
