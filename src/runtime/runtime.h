#pragma once

#include <random>

#include "runtime/clock.h"
#include "runtime/file_system.h"
#include "runtime/network.h"
#include "runtime/worker_pool.h"

namespace waybill {

// Everything through which protocol code touches the world. The simulator replaces all of it, and
// a seed replays only if protocol code uses no other source of time, randomness or order (such as
// iterating over a hash table or comparing addresses).
struct Runtime {
  Clock& clock;
  Network& network;
  FileSystem& file_system;
  WorkerPool& workers;
  std::mt19937_64& random;  // Event loop thread only.
};

}  // namespace waybill
